# Sharing compilers

## The problem

A compile could not be stopped, and size stood in for cost. But 960 KB of empty loops take 10 s, and 390 KB in one function take 1.1 GiB.
One such upload for each compiler held up another tenant for 261 s. Each compiler might take 4 GiB on any node. And a frozen compiler
ran into the time limit, which called its component invalid.

## What compiles take

| Component | Size | Resident with 1 thread | With 8 |
|---|---|---|---|
| `hello` | 93 KiB | 32 MiB, with the program | 40 MiB |
| Go | 2.1 MiB | 71 MiB | 102 MiB |
| JavaScript | 12.2 MiB | 361 MiB | 499 MiB |
| Python | 17.7 MiB | 356 MiB | 504 MiB |

So a job asks for 28 times its size, and 24 MiB for each further thread.

## The choice

| Option | Why not |
|---|---|
| No tenant may have the last compiler | Two tenants fill them all. |
| Stop a slow job with a signal | It keeps its memory and its process. |
| Any job gives way to a lighter one | A steady stream of small uploads starves an interpreter. |
| Watch the compilers' memory, and kill the largest | It overshoots between looks, where the kernel's cap cannot. |
| A fixed part that is large enough for an interpreter | It leaves a node of 1 GiB about 56 MiB a host for guests. |
| One reserve in which jobs give way, a cap for each job, and borrowing (chosen) | A job that gives way or runs out loses its work. |

A compile is the only work of a node that can start again with no harm. So it alone may borrow memory, and it is the first that the
kernel kills.

A process takes one job. That makes the cap exact, and removed the trimming of its heap. A compiler is judged by its CPU clock, which
the node reads: time counts only while that moves, and one whose clock stands is replaced. A mapping that fails inside Wasmtime comes back
as an ordinary error, so those are told apart from faults of the component.

Beside four slow uploads on a node that uses one core, a small upload took 0.29 s, and 0.2 to 0.4 s alone, in a debug build on a busy machine.

## What failed

- Running out of memory was confirmed by a second attempt. That doubled the time to a refusal, and the verdict is never `invalid_component` anyway.
- An interpreter on a node of 512 MiB is still refused only once it has used the memory up, after 10 to 15 s. Size alone cannot tell, since data costs little.

## An interpreter beside an import

On two-core machines, the first JavaScript and Python uploads [did not end in 120 s](real-machines.md#the-targets-rate-on-400) beside a bulk import. We repeated that with one node on two cores of a busy machine, without LTO.
Three seconds into an import of 200,000 services, it got a Hono API from componentize-js, and then a Python app. The import begins with the services that need a compile.

| Seconds for each deploy | JavaScript | Python |
|---|---|---|
| Before | 138, 137, 134, 147 | 10.5, in the one run that had it |
| With enough memory at the first attempt | 21, 20, 21 | 107, 116, 106 |
| And images yield to that compile | 23, 26, 27, 33 | 15, 45, 12, 12 |

- **Every first compile ran twice.** An engine is compiled from a skeleton, which has no data. That takes 33 to 39 times its size, so it ran out of its 28 near the end. It now gets 44.
  On an idle node, the deploys went from 12.4 and 10.2 s to 8.4 and 5.3, in one run each.
- **The import starved it.** We first took the second row for the cure, but it only moved the wait: Python now met the import's templates, and got 7% of a core. Images were made on eight threads of the front's priority.
  While a large engine compiles, two threads of the compilers' priority now make them. Doing that always would slow every deploy on a busy node.
- **Its peers gave up after a minute,** and began the same compile on cores that were as busy. They now wait for up to five minutes, and ask every 20 s whether its node still answers. That was not timed, and no test makes them wait so long.

Calls still outrank a compile, so on a node that they fill it takes about ten times as long.
