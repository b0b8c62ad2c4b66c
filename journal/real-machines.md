# Ten, fifty and four hundred machines

## The problem

Everything about size had been shown on one machine or in the simulator, where a packet is nearly free. The figures of the
real runs are in [performance](../docs/performance.md#real-machines). This is how they were made, and what they changed.

## How to load 400 machines

| Option | Catch |
|---|---|
| One load tool that drives agents on other machines | A second protocol, and one history of 5 million calls on clocks that disagree |
| Independent load tools with their own tenants (chosen) | No service is hot across all of them: the hottest had 0.4% of all calls |

No promise relates two services, so each tool judges its own on its own clock. All that they share is a start signal, which
reached 32 machines within 0.25 s, and figures that can be added: counts in buckets, by the second.

## What broke first: packets

Ten two-core machines refused 7% of 800 calls a second each, where one core of a single machine answers thousands. At 300 calls a
second, a node sent 1,580 TCP segments. The front took 26% of a core, and the tunnel that carries these machines' traffic, with its
kernel work, took 36%. So the packet is the unit of cost there, and we counted them by connection.

Three kinds grew with the cluster or with its load:

- A node beat ten times a second to every peer that it had forwarded to. Under load that is every peer: 8,000 segments a second
  at 400 nodes, by calculation.
- Each idle lane pinged. That would have been 2,400 segments a second on an *idle* node of 400. The simulator showed flat idle
  traffic because it has no sockets.
- An entry asked for a service's timeout when a result took 6 ms. That is rare on loopback and usual on a network, and the more so
  the busier it is.

[Peer links](peer-links.md#busy-pairs) has the changes. At 50 nodes, one run each, with the same traces and data:

| Calls a second for each node | Success before | After | Wake p99 before, ms | After |
|---|---|---|---|---|
| 200 | 99.997% | 99.997% | 33 | 28 |
| 300 | 99.81% | 99.95% | 64 | 43 |
| 400 | 99.24% | 99.21% | 120 | 120 |
| 500 | 94.6% | 96.3% | ∞ | 270 |

That is hardly more than noise, and less than we guessed. At 50 the pace only halves. Afterwards a node sent about 3,600 segments a
second for 300 calls: 1,200 on the control lane, 1,050 for calls, 750 for the log and 600 to clients. A third of all were bare
acknowledgments. At 400 nodes the control lane stayed at 2,000, and an idle node took as much CPU as one of ten had.

The rest of the gap between 10 and 50 is the hop. Of ten nodes, half hold any one service. Of 50, a tenth do.

## What held

A zone of 17 machines was cut off, and then emptied. 50 machines lost power together, and later 199 of 400. These were the first
real power cuts for the present store and packs. Nothing that was acknowledged was lost.

## What went wrong in the method

- Compiling 2 million components took 25 minutes of about 45 that the machines were held. The load tool deploys through a random
  node, so slow machines collect its requests while a fifth of the CPU idles.
- We offered the 400 machines 80,000 to 300,000 calls a second too, and have no figure. In one attempt the tools began up to tens of
  seconds apart, though each reported that every promise held. In the other, the machines were given up while the tools were still
  auditing. We blame its asking each node in turn whether it is ready, before and after a trace. It now asks 32 at once.

## Not tried

- Entries that send a call to a replica by a map that the client or balancer holds, which would remove the hop.
- No beats at all between nodes that share no shard, with a result as the only sign of life.
- Telling followers of a commit with the next entry or heartbeat, instead of at once.
