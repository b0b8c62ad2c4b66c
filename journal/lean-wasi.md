# A lean WASI, and cheap instances for ordinary guests

## The problem

[Running a module directly](direct-modules.md) helped few real services. Every plain `cargo build --release` imports `wasi:filesystem`, which
the direct path lacked, and a service on a shared engine never tried it.

## How it was measured

`cargo run --profile quick --example costs` gives one real cell host's CPU for a call, on four cores of a shared virtual machine that was busy with builds.
Builds alternate, and every run is shown. Warm calls follow Zipf's law.

| Load | Services |
|---|---|
| Template | 2,000 copies of the load tool's `echo` guest on one shared engine |
| Apps | 1,000 copies, each with native code of its own, of five plain builds: on `wasip2`, `wstd`, axum and Spin's SDK, from 108 to 591 KB |

## Step 1: shared engines and plain builds run directly

A guest can have no descriptor, so the compiler replaces each import on one with a trap. A small engine is peeled like any module. Its memory
is empty, and the host grows it and writes the base and the image. We had guessed that shrinking and growing a slot would eat the gain. So the
host tells the slot beforehand how large it will be, and neither system call happens.

| µs a call | Before | After |
|---|---|---|
| Template, saturated | 32, 31, 30 | 20, 19, 19 |
| Template, 750 a second | 224, 201, 206 | 189, 176, 148 |
| Template, a wake | 410, 346, 434 | 367, 387, 324 |
| Apps, saturated | 193, 143, 190 | 122, 118, 124 |
| Apps, 750 a second | 332, 327, 359 | 302, 260, 286 |
| Apps, a wake | 1,800, 1,700, 1,700 | 1,600, 1,300, 1,500 |

## Step 2: a WASI of our own

The direct path still called Wasmtime's WASI. So each call made a context with two random generators, a resource table, three header maps and four
channels, and each blocking import took a boxed future and sometimes a second stack. It also lacked key-value data, settings, and most of 0.3.

| Question | Choice | Not chosen |
|---|---|---|
| How does an import wait? | It does not. It says "not yet", and a loop that the compiler has added to the module calls the one `wait` and tries again. | An async function for each. Giving the guest a list from one takes another stack. |
| Who drives a 0.3 callback? | Such a loop too, so a call has one stack | A call from the host for each event |
| What are `fields`? | The flat headers that the call came with. A change copies them. | A map. Grouping by name in a flat buffer is quadratic, for a hostile list. |
| What is stored for 0.3? | Only the module, for the engine with no concurrency | The component, from which the third call took its module |
| And code that is stored already? | It is compiled again, as after any change of engine | Keeping the old glue beside the new, for code that would never get faster |

What goes to the node, the rules for a response, the limits and the count of memory are the same code for both ways.
Bodies are still whole, but only `direct/body.rs` knows that: each write asks for room, and the blocking reads and writes are already imports that may wait.

### What a guest can tell

- Fields keep the order in which they were added. Wasmtime groups them by name, and moves the last name into the place of one that is removed.
- One `fields` holds at most 4,096 lines and 16 MiB. We first chose 1 MiB, and a test that expects an error for a header of 12 MB got a trap.
- `get` on a future gives a result that is there, even if the guest has not polled for it.
- After a 0.2 read has failed, later reads and the trailers give the error again.
- A wait for no time ends the turn only if the guest has requests under way.

### The fuzzer

`guests/wander` makes random calls from a seed, and one host runs it both ways. In its first minutes it found that an empty path was refused, and
that the two ways report different lengths for a body that is passed on and too long. The second is allowed, as it depends on how the body is cut.
It also found a race in itself: a key-value call does not show that an aborted request's task has run, so it now waits for a request.
Then 34,000 further seeds for each version agreed, in 3.5 million steps.

Reading found what it could not. A chain of verdicts, each passed on to the next, was followed to its end in one step, in quadratic time. And a
guest that only polls could keep a sleep from ending.

### What it gave

The machine was overloaded, so runs differ by more than the gain at 750 a second. Each column's runs pair up with the other's.
The second build also has the flat headers, on which this step rests.

| µs a call | Step 1 | Step 2 |
|---|---|---|
| Template, saturated | 17, 18, 20 | 16, 13, 14 |
| Template, 750 a second | 210, 191, 191 | 158, 196, 197 |
| Template, a wake | 330, 436, 326 | 337, 419, 366 |
| Apps, saturated | 144, 127, 132 | 137, 95, 119 |
| Apps, 750 a second | 323, 264, 326 | 324, 228, 298 |
| Apps, a wake | 1,800, 1,400, 1,600 | 1,600, 1,300, 1,300 |
| 0.3, saturated | 92, 95, 89 | 66, 59, 71 |
| 0.3, 750 a second | 317, 375, 395 | 229, 189, 223 |
| 0.3, a wake | 1,200, 1,100, 1,300 | 925, 764, 907 |

"0.3" is 2,000 copies of `examples/hello-p3`, each with native code of its own.

## Step 3: no table

The apps' profile then had 7% in Wasmtime's tables. A fresh instance fills each element in at its first use, by a call of the runtime that searches
the module's functions. Rust never changes its table, so the compiler now gives each type of indirect call one function that branches on the
index (`split/src/dispatch.rs`), and drops the table. The trampolines of the table's functions go with it. A module that does more with its table keeps it.

One host program ran code that was compiled both ways.

| µs a call | With the table | Without |
|---|---|---|
| Apps, saturated | 120, 114, 149, 110 | 103, 98, 124, 95 |
| Apps, 750 a second | 285, 283, 335, 281 | 249, 291, 299, 236 |
| Apps, a wake | 1,600, 1,300, 1,400, 1,500 | 1,400, 1,300, 1,500, 1,300 |
| 0.3, saturated | 68, 81, 78, 48 | 53, 67, 64, 46 |
| 0.3, 750 a second | 194, 188, 265, 184 | 170, 217, 260, 226 |
| The apps' stored code, MB | 307 | 288 |

We feared for guests that compute through many indirect calls. Two hot ones, a Rhai script and a MiniJinja template, took 834, 597 and 630 µs with
the table, and 603, 446 and 625 without. A bad function pointer is now reported as `unreachable`.

## All three

From before step 1 to after step 3. The later build also has the flat headers, the host's plain loop and its fewer copies, so not all of this is ours.

| µs a call | Before | After |
|---|---|---|
| Template, saturated | 30, 28, 36 | 12, 16, 15 |
| Template, 750 a second | 208, 204, 288 | 152, 157, 202 |
| Template, a wake | 468, 443, 570 | 336, 307, 384 |
| 0.3 on a shared engine, saturated | 61, 64, 56 | 12, 16, 15 |
| 0.3 on a shared engine, 750 a second | 234, 314, 292 | 170, 173, 154 |
| 0.3 on a shared engine, a wake | 561, 498, 668 | 286, 333, 293 |
| Apps, saturated | 185, 206, 187 | 119, 115, 120 |
| Apps, 750 a second | 439, 425, 334 | 285, 276, 225 |
| Apps, a wake | 1,900, 2,100, 2,000 | 1,700, 1,600, 1,600 |
| 550 copies of eleven apps, six of which compute more, saturated | 485, 350, 490 | 320, 337, 309 |
| The same, 750 a second | 630, 602, 699 | 535, 457, 499 |
| The same, a wake | 3,300, 3,300, 3,800 | 3,300, 2,700, 2,600 |

## The roofline

A fresh instance needs its guest's own instructions, and a copy and a clearing of its data. These are shares of the host's samples, from one run each.

| % | Template, 750 a second | Template, saturated | Apps, saturated |
|---|---|---|---|
| The guest | 3 | 7 | 59 |
| All copying and clearing | 2 | 7 | 6 |
| Wasmtime's store, instance and stack | 14 | 17 | 11 |
| Our WASI | 5 | 6 | 2 |
| Limits and memory slots | 4 | 7 | 1 |
| The host's loop, scheduler, wire and allocator | 31 | 38 | 10 |
| The kernel | 41 | 17 | 11 |

So the roofline is about 2 µs for the template, and 80 µs for the apps, which are within 1.5 times of it. At 750 calls a second a call costs ten
times what it does saturated, and the gain there is only 1.3 to 1.8 times. Seven tenths of such a call lie outside this path.

| Left | Its share | Why it was not built |
|---|---|---|
| One import for all of WASI. Wasmtime goes through a module's imports for each instance, and looks each up at a wake. | About 4% of a saturated 0.3 call, and of its wake | Each call of the host would pay for a wider signature. Not tried. |
| Keeping a store and an instance | Most of Wasmtime's row | Nothing would then prove that the instance is fresh |
| Interpreters, which have several modules | Not measured | They still use Wasmtime's WASI |
