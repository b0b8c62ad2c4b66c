# The JavaScript engine

## The problem

StarlingMonkey needed [a guard](javascript-guard.md) of 16 files against its silent faults, and still lacked RSA, ECDSA, AES, `Response.clone` and `\p{L}`.
So `jose`, `marked`, Hono's `etag` and the MCP SDK failed. An edit took 9 to 12 s to answer.

## Right answers

`guests/web-cases` had 407 cases with the answers of Node 24. Fifty were added for this choice: keys, `Intl`, and deep recursion.

| Engine | Right | Throws | Fails the call | Wrong, with no error |
|---|---|---|---|---|
| componentize-js 0.23.0 | 222 | 73 | 9 | 103 |
| With the guard | 314 | 87 | 1 | 5 |
| componentize-js 0.19.3 | 220 | 77 | 5 | 105 |
| With the guard | 310 | 87 | 2 | 8 |
| **QuickJS-ng 0.18 with our web APIs** (chosen) | 396 | 9 | 2 | 0 |

The set favours the last row. Many cases were written to show StarlingMonkey's faults, and our web APIs were written with the older 357 in view.
So we then tried 41 new ones that aim at our own code, and 32 agreed with Node. Two gave wrong bytes, and are mended: a byte order mark in a form's field, and a fraction as
a slice's start. The other seven throw, lack a function, pass the memory limit, or accept or show what Node does not. An audit then found a fault of QuickJS itself, which misread the offset in `2031-04-05 10:00:00-05:30`. `web/dates.ts` mends that.
We did not run the web platform's own tests.

One thing got worse: calls nest about 600 deep, where StarlingMonkey passed 1,000. A frame takes 600 bytes of a guest's 512 KiB of stack.

## Speed and size

`torpor-bench apps --services 50`, with the node on one core of a shared virtual machine at a load average of 25 to 70. The three builds alternate, and each run is shown.
Runs differ by up to 1.8 times, so only large differences count. All rows have the same build of Torpor, which already maps images.

| ms | Hono API | Preact page | GraphQL |
|---|---|---|---|
| **Cold call:** StarlingMonkey, no guard | 16, 22, 16 | 10, 15, 17 | 19, 19, 15 |
| QuickJS | 8.6, 7.8, 9.4 | 7.1, 9.4, 7.6 | 8.6, 14, 8.7 |
| QuickJS with a [warm-up](warm-up.md) | 7.1, 4.8, 6.2 | 7.9, 11, 9.8 | 11, 9.1, 14 |
| workerd | 29, 26, 43 | 17, 14, 24 | 35, 35, 32 |
| **Warm CPU:** StarlingMonkey | 7.9, 11, 13 | 11, 12, 11 | 12, 11, 11 |
| QuickJS | 4.7, 4.8, 3.5 | 8.9, 11, 8.1 | 3.2, 8.4, 5.0 |
| QuickJS with a warm-up | 1.9, 1.8, 1.7 | 12, 10, 8.7 | 5.9, 5.9, 9.1 |
| workerd | 0.37, 0.34, 0.45 | 0.49, 0.43, 0.51 | 0.58, 0.73, 0.86 |
| **Disk in MB:** StarlingMonkey | 1.91 | 0.43 | 1.96 |
| QuickJS | 0.84 | 0.22 | 0.73 |

workerd's figures include the worker that loads the others. It has a JIT, and keeps its heap between calls.

Under `dev --watch` on two cores, an edit to an app on Hono and zod answered after 0.88 to 0.91 s, five times. The first answer took 5.9 s, without the install.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where do the web's APIs come from? | Libraries for streams, encodings, compression, cryptography and collation. Messages, events and the event loop are ours, as they must fit `wasi:http`. URLs and `URLPattern` [became ours later](bugs/js-web-platform-tests.md). | wasm-rquickjs, whose images took 5 MB in an earlier trial. LLRT's crates are a beta, and were not tried. |
| How does a user get the engine? | It is committed, 1.5 MB packed, and `torpor` holds it. A test ties it to its sources' digests, and CI builds it again. | Building it on first use, which needs Rust and Clang |
| Who takes the snapshot? | `torpor`, with every import but the log as a trap. Compiling the engine takes 2 to 3 s, once a process, and loading an app 50 ms or more. | A script in each project, which would go stale as the guard did |
| Dates and currencies | en-US, and an error for the rest, until [all of `Intl`](intl.md) came | ICU's data for them, which we expected to double the engine |
| The seed of the hash tables | Fixed, so that builds are reproducible and share the engine's pages. A client can then pick keys that collide, and use up its call's CPU limit. | A seed for each build |

A body becomes a stream only if the service uses it as one. Hono rebuilds a response from its `body` in much middleware, so a stream that is passed on untouched never runs.

## What did not pay

Median `run` of the page in ms, in four alternating rounds. The API's figures were too noisy to show anything.

| | |
|---|---|
| Our allocator (chosen) | 10.7, 8.5, 10.2, 10.5 |
| The same after `wasm-opt -O3` | 10.1, 8.8, 9.4, 10.0 |
| QuickJS's own arenas | 8.0, 7.0, 8.8, 9.7 |

We had guessed that our allocator would also be the faster one. It costs rendering about a fifth. We keep it because it zeroes what is freed, which the warm-up's check needs.
Both trials were flags of a build, and were not committed.
