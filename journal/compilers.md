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
