# CI in parallel

## The problem

`.ci/run` took about 30 minutes on 32 cores. Its eleven steps ran in a row, it compiled the workspace four times, and one test looped over all scenarios on two threads.

## What changed

The changes landed together, so none has a gain of its own.

- Four chains run side by side: the test build with the untimed tests, the release build, the guests' tools and builds, and Clippy.
- Tests compile once, and each scenario and each planted bug is a test of its own.
- Tests with bounds on time start only when nothing is left to build.

We passed over `cargo nextest`. It gives each test a process, which lifts the limit on nodes that run at once.

## Where the time goes

One run in a fresh clone, beside other work that kept the load average near 100:

| Chain | Seconds | Seconds of CPU |
|---|---|---|
| The test build and the untimed tests | 528 | 6,170 |
| Guests | 509 | 705 |
| The release build | 502 | 2,540 |
| Clippy | 235 | 576 |

On an idle machine with 32 cores, all of it takes 12 to 13 minutes in a fresh clone. `scripts/check` takes 69 s once it is built.

## What we got wrong

A planted bug that only chance catches is a trap. Any change to the core gives the seeds new meanings, and three such bugs were then caught late or not at all, after minutes of searching.
Each now has a scene that aims at it.
