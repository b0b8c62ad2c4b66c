# Host calls: the front does everything, and the cell host nothing

## The problem

Guests need the network, other services, data and a log. A cell host is where a tenant would land after
breaking out of Wasmtime, so it should hold no socket, key or grant. And most calls use no capability at all, and must
not pay for those that do.

## Where a host call is decided

| Option | For | Against |
|---|---|---|
| The host checks grants and opens sockets | No trip to the front | The host needs the network. Grants travel with every call. A lease cannot be checked there. |
| The host checks grants, and the front acts | A denial is local | Two places know the rules, and the front must check again anyway |
| The core checks everything | One check of lease, grant and bounds, which the simulator runs | Even `open` of a store is a round trip |

We built only the last. The round trip measured 73 µs between an idle host and an idle front, against 560 µs for a read
of a key and 1,750 µs for a write, so the other two had little to win.

A call to a service is an ordinary call through the node's own entry. Its caller and depth are `Torpor-*` headers, which the
edge already strips, so nothing changed on the wire between nodes. In the simulator it enters the history like a
client's call, and every checker judges it.

Two things were wrong at first. The callee's result was fenced in the core, a step and a pipe before the guest got it; now
it carries its expiry to the host. And a key's request digest left out the caller, so a client who guessed key and body got
the recorded answer of a callee that checks `Torpor-Caller`. We saw that while writing the threat model.

## Callers that take every cell

A caller holds its cell while it waits. The queue's 100 ms bound already rules out deadlock, and we expected that to be enough.
It is not: under overload the callers take the cells, and their callees are refused. Simulated, `nested-calls` at three times capacity:

| Seed, nodes | Callers started in vain, with the queue's bound alone | With callers refused first | Chains finished then |
|---|---|---|---|
| 1, three | 3,988 | 1 | 4,236 |
| 2, one | 394 | 0 | 1,445 |
| 3, one | 383 | 0 | 1,420 |

The rule counts only a tenant's own callers against the free cells. A fixed reserve of the node's cells is simpler, but another
tenant's flood would then refuse every caller. The price: 14 to 16% of the tenant's capacity stays unused in that scenario, and a service
that merely *may* call is refused at two thirds of a node, without a wait.

## Logs

Lines stay in the memory of the node that ran the guest, and a reader asks every node. Replicating them would put a commit behind
each `println`. A cursor by time would lose lines between clocks that differ, so it holds a position for each node. A follower costs two
messages per node every half second; that was not measured beyond five nodes.

## What calls without capabilities pay

We compared a release build with the same build less the wall, the output streams, the call's line and the core's tables.
Taking turns on a busy machine gave 34 to 52 µs a call against 34 to 41, which shows nothing but noise. Running both at once on *one*
core, so that they suffer alike, resolved a percent:

| | Extra CPU a call, in seven rounds | Median |
|---|---|---|
| First | +2.2, 2.7, 3.0, 1.8, 3.3, 2.8, −1.7% | 2.7% |
| After the fix | +0.3, 3.2, 1.0, 1.0, 0.5, 0.5, −1.3% | 0.5% |

We suspected seccomp, but its filter was 0.04% of the samples. The fix was to an `async fn` that sends output after each turn. It took
the guest's whole future by value, so each call copied it and kept room for it twice. It now borrows it.

## The wall

System calls that are not listed fail with `ENOSYS` instead of killing the process, because glibc falls back from `clone3` only on that.
The danger is a library that silently takes a slower path. Under `strace`, with Rust and JavaScript guests, only `clone3` and reads of
`/proc/self/cgroup` were refused. Landlock goes up before the first thread, since it binds only new ones, and seccomp after set-up, so that
`io_uring_setup` need not be allowed.

## What the tools found

- Five minutes of fuzzing each: 14.3 million inputs for the peer wire, 12.6 million for the host wire and 7.0 million for manifests, with no
  failure. An earlier run found a revision without routes that decoded, and then encoded to bytes that did not.
- A planted bug that acts for a guest without a lease survived 2,000 random seeds: it needs a long freeze at exactly that event, under a guest that
  still waits. `nested-calls` now ends with one, and caught it in 3 seeds of 8.
