# Making QuickJS faster

## The problem

In a profile of five apps, QuickJS's allocator had 17% of the samples, its objects and built-in functions over 20%, and regular expressions up to 21%.
A call also wrote to 140 to 300 pages of its snapshot, mostly to count references, and the host copies each of those back.

The figures are from a rig that runs the engine in Wasmtime alone, with a fresh instance and a reset for each call, on a machine with a load average of 50 to 70. All builds took turns within one process.
The *mix* weighs all routes of the five JavaScript apps in `guests/apps`. The rig fills a table for each instance, which a host does not, so it understates every gain a little.

## What each patch gains

Each row has the patches above it too. The three figures are three runs.

| Patch | The mix, times faster | Where it shows |
|---|---|---|
| 40. Small blocks in C | 1.17, 1.17, 1.14 | Everywhere. Each block took three indirect calls into Rust. |
| 41. Immortal objects | 1.19, 1.20, 1.17 | Short calls, by a tenth. Its real gain is in pages: see below. |
| 42. Kept shapes | 1.23, 1.21, 1.20 | The page, by 7%. The API and the login lose 5 to 8%. |
| 43. Properties and `for-in` | 1.29, 1.26, 1.25 | The page and GraphQL. It needs the kept shapes. |
| 44. Tests, branches and calls of C | 1.39, 1.37, 1.34 | All that compute |
| 45. Regular expressions | 1.57, 1.56, 1.52 | Markdown by 1.3 times, and the page by 1.2 |
| 46. Short copies | 1.61, 1.57, 1.55 | The page, by 2 to 5% |
| 47. One text for nested functions | 1.62, 1.55, 1.55 | Only in memory: 190 to 380 KiB less for an app |

| First route | Hono API | Preact page | Markdown | Login | GraphQL |
|---|---|---|---|---|---|
| ms before | 1.10, 1.27, 1.18 | 7.3, 6.6, 6.7 | 4.7, 4.8, 5.0 | 0.26, 0.31, 0.30 | 3.3, 3.4, 3.6 |
| ms after | 0.83, 1.04, 0.87 | 3.8, 3.6, 3.8 | 2.8, 2.8, 3.2 | 0.20, 0.23, 0.24 | 2.3, 2.3, 2.6 |
| Pages written, before | 279 | 276 | 234 | 136 | 298 |
| After | 247 | 164 | 71 | 25 | 63 |

The API of these runs compiled zod's validators in every call. Most of its pages have [another cause](#the-pages-that-were-left). The page's own strings and objects are most of what it writes.

## Choices

**What becomes immortal, and when.** Everything once the web's APIs are set up, so that a service's load leaves those counts alone, and everything again at the seal.
After the top-level code only names and prototypes do, so that warm-ups leave kept shapes for the app's own classes. The tables above had everything there too.
That kept the engine's copy of all settings in the image, which the seal is meant to drop, and a test of preparation caught it.
Immortal objects leave the collector's list. To the collector, whatever they point to is held from outside, so it needs no barrier.
The price is that a call cannot free a snapshot's object.

**Counting the heap exactly.** A trial counted only the high-water mark of small blocks. But the next collection is due at 1.5 times that mark, which never falls, so a call that makes cycles without end would grow without end.

**Kept shapes hold no counted reference.** A cache of transitions that holds its shapes keeps any prototype alive. Here a shape is kept only if its parent and its name are immortal already, and a call keeps at most 2,048. A name that came from a request takes the old way.

**The two stacks.** QuickJS sees only the stack in linear memory, and must find its end before the host finds its own. Inlining shrank two linear frames, and `flat` of a deep array trapped.
We ran 60 kinds of recursion on ever smaller stacks, before and after. Five had trapped before too, in chains of proxies and of iterator helpers. With patch 48 none does, with an eighth of the host's stack to spare.

## The pages that were left

With all that, a waiting stream still took 793 KiB of its host's own memory, against 878 with 0.5.0. The same script wrote to only 35 pages in the rig.

| Step | Pages of a first route | A waiting stream, KiB |
|---|---|---|
| Built-in functions are made before the snapshot (patch 49) | The stream 35 to 26, and a route of the login 146 to 23 | |
| libc's small holes are given up (`src/heap.rs`) | In a trial in C: the page 165 to 90, and Markdown 77 to 35 | 734, with the step above |
| The tables of shapes and atoms get room at the seal (patch 49) | The API 242 to 61 | **174** |

We blamed the holes, and were wrong. A table that grows links all its entries anew, and whether one was about to grow was chance: so it hit the API and the real stream, and spared the rig's.
The streams' figure is the growth of a host's anonymous memory over 300 more streams, each with an event every second. Page tables add 20 to 28 KiB.

## What gained nothing

| Trial | The mix | |
|---|---|---|
| An inner loop with no calls for the 130 simplest instructions, as a function; inlined | 1.36; 1.37, against 1.38 without | Not kept |
| Room for a string to grow in place | 1.37, 1.35, 1.33, against 1.39, 1.37, 1.34 | Not kept |

We were sure of the inner loop. Cranelift keeps the interpreter's `pc` and `sp` on the machine's stack, since they live across its calls, and the interpreter had 41% of the samples.
The new loop took over three quarters of that time, and the sum was the same. Its samples lie on the branch table and on loads that depend on each other, not on the spills.
That agrees with an earlier trial, in which compiling bytecode to C gained 1.15 times.

**The roofline.** V8's own interpreter, run natively and with a heap that lives on, takes about 0.5 ms for this mix where we took 1.4, and now take 0.9. Native QuickJS is 1.2 to 2.2 times as fast as in Wasmtime.
Against workerd's 0.4 to 0.6 ms for the page, Markdown and GraphQL, that is 5 to 10 times. Half the CPU for the page is nearly met, and what is left is flat: no function but the interpreter has over 5%.
Bellard's newer QuickJS was not tried. Our 36 fixes and the bindings are written for QuickJS-ng.

## How we know that the answers are the same

- All of test262 but Temporal, Atomics, ShadowRealm and `intl402`, which is 43,979 files, ran in the real engine before and after, each on a sealed heap. 42,465 pass in both, and each of the others fails with the same output. Most of those need modules or a second realm, which the rig lacks.
- Each file also ran as a function that was compiled before the seal, twice, so that its names are immortal and the second run finds kept shapes. That gave no difference either.
- [New generators](../guests/web-cases/generators/shortcuts.js) aim at the edges of the short ways. 3,000 fresh cases of each of 13 generators gave Node's answers.
