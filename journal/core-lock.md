# The core's lock on 16 cores

## The problem

A node on 16 cores answered about 140,000 calls a second to `examples/hello`, with a third of its cores idle. Its eight call threads were 80% busy, and its hosts 55%.
Ten call threads answered no more, and a [trained build](trained-build.md) with a quarter less CPU answered only an eighth more.

A turn took 5 µs for each call with two call threads, by a profile with call stacks. The cap implies 7 µs with eight. Copies and removals from tables were the largest parts.
A call is in two turns, which most often run on different processors, so nearly every line that it touches was last written by another.

## Options

`torpor-bench versus examples/hello/hello.wasm --cores 16 --clients 32`, on an idle 32-core AMD EPYC virtual machine. Thousands of calls a second, in three alternating runs.

| Option | Before | After |
|---|---|---|
| Each busy thread pinned to a core, from outside | 142, 136, 147 | 158, 140, 152 |
| Tables box their values, and the core does not read a call's headers | 134, 143, 144 | 137, 144, 140 |

Pinning gave 106, 91 and 101 on 8 cores against 100, 89 and 104, and 30, 31 and 34 on 2 cores against 33, 26 and 28. That is too little for a node to take the risk that its cores
are not its own, so nothing is pinned.

## One thread keeps a busy core

A thread of its own for all turns [was tried before](call-path.md#why-a-call-costs-more-on-many-cores), and costs a sparse call two more wakeups. So the thread that keeps the core's time now takes over only
when a call thread has had three turns in a row. It then takes all turns until no news has come for 100 µs. While it does, nobody needs to wake it. A node with fewer than six call threads never does this.

`de97aae0` with and without it, in three alternating runs of 1 s. The machine's host was busy: on 2 cores, where both builds behave alike, they differed by up to 14%.

| Cores | Without, thousands a second | With | Without, µs a call | With |
|---|---|---|---|---|
| 8 | 75, 78, 100 | 84, 94, 96 | 81, 80, 61 | 72, 68, 66 |
| 16 | 101, 97, 124 | 128, 141, 139 | 97, 100, 81 | 78, 76, 77 |

That is 12% to 45% more on 16 cores, and least in the quietest run. A third of the cores is still idle, and we did not find what limits them now. The keeper also encodes the orders and wakes
the other threads, which it could leave to the call threads. Splitting the core was not tried.
