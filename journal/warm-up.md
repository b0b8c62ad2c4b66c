# Warming up before the snapshot

**The problem.** Routers, validators and templates set themselves up at the first request. With a fresh instance for each call, every request is the first.

## What it gave

Warm CPU in ms, from the runs of [the engine's entry](javascript-engine.md#speed-and-size). No warm-up request is a measured one.

| | Without | With |
|---|---|---|
| Hono and zod | 4.7, 4.8, 3.5 | 1.9, 1.8, 1.7 |
| Flask | 13, 15, 13 | 4.6, 5.1, 5.2 |
| Preact | 8.9, 11, 8.1 | 12, 10, 8.7 |
| GraphQL | 3.2, 8.4, 5.0 | 5.9, 5.9, 9.1 |
| Plain WSGI with Jinja2 | 2.7, 6.1, 4.9 | 3.7, 3.6, 7.4 |

The last three gain nothing that shows through the noise. Disk grows by about 1% at most.

## Keeping the host out

The worst case is `client ??= new Client(env.KEY)`. A stand-in for the key would stay in the image, and so would `undefined`.

| Option | Verdict |
|---|---|
| Give stand-ins, and search the image for them | A hash or a number that is made from one passes. |
| Throw, and go on | A caught error leaves a fallback, or a rejected promise that is kept. |
| Fail the build, even if the error is caught (chosen) | A route that reads `env` cannot be warmed up beyond that line. |

The clock could not be refused, as Hono's check of a token reads it. JavaScript's build is deterministic, so it runs twice with two clocks, and compares the memories.
That needs memory with no leftovers: the allocator zeroes each freed block, and the stack is cleared. It is a test and no proof: a value that is the same in 2001 and 2099 passes.
Random numbers cannot be checked so, as two draws often agree on a rare event.

## Python

`componentize-py` takes its snapshot on a host with real times and random numbers, and no two builds are alike.

| Option | Verdict |
|---|---|
| Warm up inside that build, and watch each call with `sys.monitoring` | Built first. It went by functions' names, so a subclass of `datetime` passed, and then `defaultdict(time.time)`: it cannot see C that calls C. |
| The same, and check a second, unwarmed build on a strict host | Not built. It doubles the build, and is still only a check. |
| `torpor build` runs the finished component on a host with nothing to give, and takes a second snapshot (chosen) | No code can get a time or a random number. Compiling the component adds 12 CPU-seconds to a build of 14, and a warm-up has no files. |

Two things need no host, and are checked by their state: `os.environ`, and generators that already have a seed.
A trap has no Python traceback, so a refused warm-up runs once more under `sys.setprofile` to find the line.

Top-level code still has the build's clock and random numbers. It cannot be refused them, as `logging` and `random` take them as they load.
A `random.Random()` with no seed is seeded anew in each call. The seed of `hash` cannot be, since every dictionary in the image is laid out by it.

**A wrong guess.** Flask's first two calls take about 70 ms each, and we suspected the collector of touching the whole heap. With `gc.freeze()` they took 71 and 68 ms, against 74 and 67.

## Default warm-ups

We built these in eb9a4080, and [took them out again](#why-they-are-gone).

Few people write a warm-up, so a Worker or a `build.main` got two guesses: its first page, and a path that only its router sees. A guess must never fail a build or change an answer, so it is dropped at any doubt.

| Doubt | How it shows | Met in |
|---|---|---|
| It keeps the host | A second run with another host of that length leaves another memory | SvelteKit and Next.js, which keep their origin. Without this check every call would have had a wrong one. |
| It needs the host | The usual refusal | Astro, for a session and for its page of 404 |
| It makes each deploy need a preparation | It is the first to read one of the manifest's variables | The template |

The last rule was first "it is the first to read any name". That dropped React Router's for a name that nobody sets.

Warm CPU in ms, in three runs on a busy machine, each with both builds:

| | Without | With | Disk, MB |
|---|---|---|---|
| Nuxt | 5.0, 6.4, 4.8 | 3.5, 3.6, 3.5 | 1.70 to 1.88 |
| TanStack Start | 3.3, 4.1, 2.4 | 3.0, 2.1, 1.8 | 2.04 to 2.11 |
| React Router | 16, 9.2, 8.5 | 15, 9.0, 9.6 | 1.28 to 1.49 |
| Express, whose `/` is a 404 | 0.76, 0.58, 1.05 | 0.62, 0.58, 1.01 | |

A guess cannot reach a route that needs a body or a token, such as one with a validator. Python had no default.

### Why they are gone

A second reader wrote small Workers that are right in Node, where an app has one origin. Each passed all the checks above.

| The handler | What every call then got |
|---|---|
| `secure ??= url.protocol === "https:"` | `false`, which would take `Secure` off its cookies |
| `domain ??=` the host without its first label | `invalid` |
| `site ??=` one of two, chosen by the host | The wrong one |
| Counts each key's requests, and allows one | 429, as the guess had used up the limit |
| Streams without end, or loops on a missing parameter | No call: the build had not ended after 100 s |

Another scheme, another suffix and a limit of fuel would mend three rows. Nothing mends the third: a build does not know the true host, and any two that it makes up
take the same branch. Refusing every app that reads its URL would refuse every router. The gain was a third for two frameworks, and each build paid about 2 s of CPU for the metered engine.
So only an app's author can say that a request is harmless, and one line of `build.warm_up` does that.
