# What a host holds for a guest is measured at the allocator

## The problem

The memory limit covered only linear memories. Everything else had a cap of its own: 256 resources, 4,096 handles, 1 MiB for each
function of the host, 128 KiB for each set of fields, and 64 MiB of host calls' bodies. They were too tight and too loose at once:

| Guest | Result |
|---|---|
| JavaScript reads a 3 MiB body, or fetches 40 times in turn | A trap at the cap of 256 resources |
| A key-value `set` of 1.1 MB | A trap, before our code could give the documented error |
| 240 unsent requests with 1 MB authorities, under a limit of 16 MiB | 200 OK |

## Options

| Option | Against |
|---|---|
| Raise the caps | Their product is what a guest can hold: 100,000 resources of 1 MiB each |
| Wrap each WASI function, and charge an estimate | Dozens of functions on three paths, whose types are partly private. Each one missed is a hole, and an upgrade adds more. |
| A header on each allocation that names its owner | Exact, but 16 bytes more on every block |
| Count the thread's allocations while a guest is polled | What crosses between the guest and the host's loop needs care |

We built only the last. The allocator is ours already, and adds to one thread-local number. `Holding::counting` gives the change to the call.
It replaced all five caps.

Three things cross. A 0.2 request runs in a task of its own, so `Counted` wraps it. A host call is weighed as the loop frees it, and stays
on the count until its answer, because the node holds it meanwhile. An answer is weighed as it is decoded.

## When to check

After each turn would be free, but guests yield only at loops and function entries. Straight code could copy a megabyte thousands of times in one turn.
So Wasmtime's call hook checks after every function of the host. That is two indirect calls and a few loads for each; its cost in a release build has not
been measured.

The same hook sets how much one function may copy out of the guest: as much as its memory, if the host has that free or [can let it wait](bugs/large-value-traps-on-short-host.md), and at least 4 MiB. A fixed
bound traps on an honest value, and none at all lets a list name the same bytes a million times. The copy is made before any check, so one guest on a host can be
past its limit for the length of one function.

## What is left out

- **The call's own request and response.** They have limits, and count toward the host's budget. Counting the response would stop a small guest
  from writing a large one piece by piece.
- **The first 1 MiB.** A deploy accepts a component whose memories fill its limit, and it must still be able to answer.
- **The task that Wasmtime spawns for each 0.2 response.** It is made outside the count and freed inside. We hoped for no drift, and measured 2.4 MB in the guest's
  favour after the 10,000 requests that a call may make. A test holds it below 3 MiB.

## What guests can do now

In a debug build, under the default limits, JavaScript and Python each post 16 MiB and read it back, make 10,000 requests in turn, or start 1,000 at once.
Their own garbage is the next limit. JavaScript that reads 1 MB answers and keeps none finished 100 of them in 128 MiB, and not 400: its linear memory
was full, with 4 MiB in the host.
