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

## The collapse at 400

Twenty machines carried 750 calls a second each, so we expected 400 to come near 300,000. They carried 100,000, and at 300,000 only 3% succeeded.
Worse, the others were not refused. They ran out their deadlines, and a rate that had worked still failed 10 s after the drop.

We first blamed the tunnel, but a TCP handshake took only 20 ms at the median. The holders' counters showed that most of twelve sampled nodes had dropped about 70,000 dispatches
as over a second old. So the queue was in our own lanes for calls, and nothing bounded its wait:

- A lane stands only with 256 late calls from *one* peer. Here a pair had two a second.
- Heartbeats have their own lane, so every holder looked well.
- An entry asks about each call that takes over 18 ms, up to 13 times in a second, and each question is answered. By that count a slow call makes
  up to 29 messages in place of two. We take that for the reason why the collapse outlasted its cause.

Thirty nodes at 2,400 calls a second each did not collapse, as a busy pair puts many messages into one packet. Four nodes on each of those machines did.
So the cause is many peers, and not many machines. [Performance](../docs/performance.md#400-machines-at-the-targets-rate) has that load.

| Option | Successes a second | Ran out their deadline |
|---|---|---|
| Nothing, three runs | 2,000 to 2,540 | 74 to 77% |
| Refuse nine calls in ten, and ask nothing, while even the *quickest* envelope is 20 to 40 ms late. One run; not committed. | 4,140 | 51% |
| The same while *most peers* are 50 ms late, with a share that falls by a third and rises by an eighth (chosen), three runs | 5,290 to 6,170 | 3% |

The quickest envelope is a poor sign, since one idle or nearby peer hides all the others. A fixed tenth was also too much at eight times the capacity. We changed
both at once, and did not measure the questions apart from the refusals.

Those runs asked nothing while strained. An audit showed that this let calls overrun their service's `timeout` by up to 257 ms on a slow network, and that one stall could
pass for a backlog. So a strained entry now asks the holder, every 200 ms, and strain takes 150 ms to begin instead of 100. The load was not run again after that.
A network that is slow but not full now costs calls too: with 150 ms added to every link, 41% were refused where none had been.

The last 3% are still not refused in time. A node whose own sending is slow sees no late peer. And the simulator could not have found any of this, because its
lanes are no slower for being full.

## What else broke at 400

- **The first JavaScript and Python uploads took over two minutes**, and 33 of 40 load tools gave up and had to be started again. They reached all nodes at once, so none could
  fetch an engine from a peer. Each compiled both, at low priority on a machine that the import kept full. Once the import stopped, they were done in 20 s. We left that alone.
- **Three nodes did not come up after `kill -9` and an immediate start.** We have no logs of them. Two came up with the next start, so we guess that the old process still held its ports or its lock.

## What held

A zone of 17 machines was cut off, and then emptied. 50 machines lost power together, and later 199 of 400, twice. These were the first
real power cuts for the present store and packs. Nothing that was acknowledged was lost.

## What went wrong in the method

- Compiling 2 million components took 25 minutes of about 45 that the machines were held. The load tool deploys through a random
  node, so slow machines collect its requests while a fifth of the CPU idles.
- We offered the first 400 machines 80,000 to 300,000 calls a second too, and got no figure. In one attempt the tools began up to tens of
  seconds apart, though each reported that every promise held. In the other, the machines were given up while the tools were still
  auditing. We blame its asking each node in turn whether it is ready, before and after a trace. It now asks 32 at once.

## The target's rate, after the quiet network

**The question.** On one machine, two cores carry 750 calls a second with most of their time to spare. Real two-core machines stall, run with cold caches,
and pay for each packet. Which calls fail there at that rate, for which cause, and where does the CPU go? Fifteen nodes are the fewest on which most calls take the hop.
Sixty then give the figures that the earlier release has.
