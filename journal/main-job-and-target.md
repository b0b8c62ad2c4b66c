# The main job, the target, and the baseline

## The problem

Most services are called less than once an hour, yet a host that keeps each one ready pays for all of them: workerd takes
about 1.9 MB and 5 ms for each configured worker, and a `wasmtime serve` process takes 17 ms to its first reply. Bare
Wasmtime loads and calls a small precompiled component in under a millisecond. So a dormant service can be only files, if
nothing else stands between a call and those files.

**The main job** is to answer an HTTP call to any one of millions of mostly dormant services, on the right generation and
within its deadline, whatever other tenants do. **The target** is 40,000 tenants, 2 million services, 400 machines,
300,000 calls a second, and 50,000 wakes in one second.

## Which number to steer by

| Candidate | Why not first |
|---|---|
| Calls a second for one warm service | It rewards reusing instances and keeping everything loaded, which is the opposite of the job |
| Wake time on an idle node | It hides every queue |
| Mean latency | One call in a hundred can take a second without moving it much |
| p99 overhead of a wake at peak (chosen) | |

*Overhead* runs from a call's scheduled send to its last byte, less the guest's own work. Timing from the schedule keeps a
slow system from slowing its own load. A refused, late or wrong call counts as infinite, so refusing cannot improve the
figure. Second comes correct calls per core, and third the memory and disk of a dormant service.

## The baseline

The tag `baseline` is commit `a96de09cb0794f70ac5a46ec120bd1813c2c01ff`. It is the first whole system, with no tuning.

```sh
torpor-bench generate --services 20000 --rate 20000 --seconds 20 --changes 10 >trace.jsonl
torpor-bench replay trace.jsonl --nodes 5
```

Five nodes and the load tool shared one otherwise quiet 32-core AMD EPYC VM with Linux 6.18. Each run had 20,000 distinct
components of about 100 KB, 393,654 skewed calls and 229 changes. **No answer was wrong in any run.** Times are p50 / p99 /
p99.9, in milliseconds.

| Run | Deploying all | Success | Calls/s per core | Wake overhead | Warm overhead | Keyed overhead | Acknowledgment |
|---|---|---|---|---|---|---|---|
| 1 | 154 s | 99.947% | 996 | 8.5 / 663 / 990 | 3.8 / 484 / 837 | 53 / 663 / inf | 28 / 120 / 172 |
| 2 | 165 s | 100% | 994 | 9.1 / 305 / 479 | 4.4 / 215 / 348 | 57 / 312 / 445 | 31 / 115 / 164 |
| 3 | 173 s | 100% | 982 | 9.2 / 259 / 391 | 4.4 / 172 / 297 | 60 / 276 / 383 | 31 / 124 / 143 |

The load tool itself sent up to 115 ms late at p99, which is part of these overheads.

## What we guessed wrong

We expected a few tens of microseconds per call and a wake of about a millisecond, from measurements of Wasmtime with one
component. With thousands of components the baseline spent a millisecond of CPU per call, and 20,000 calls a second nearly
filled the machine. [storms.md](storms.md) says where that time goes.
