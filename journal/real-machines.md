# Ten, fifty and four hundred machines

## The problem

Everything about size had been shown on one machine or in the simulator, where a packet is nearly free. The figures of the
real runs are in [the record of that build](earlier-figures.md#real-machines). This is how they were made, and what they changed.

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
So the cause is many peers, and not many machines. [The run's figures](#the-run-that-collapsed) have that load.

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

### The run that collapsed

```sh
# On each of 40 machines, with its own N. Calls were then dropped from the trace at random, to make the lower rates.
torpor-bench generate --prefix cNt --seed N --size-kb 72 --services 50000 --tenants 1000 --rate 7500 --seconds 140 \
  --changes 1 --keyed 0.1 --active 0.02 --storm 1250 --storm-at 62 >trace.jsonl
torpor-bench replay trace.jsonl --cluster cluster.json --protocol http2 --outside-faults --hold --timeline N.json \
  --own-code-every 40 --language echo-js.wasm:110 --language echo-py.wasm:550
```

**The target of 300,000 calls a second is missed: these machines carry about 100,000.** There were 40,000 tenants and 2 million services. About 50,000 had their own
code, 0.5% were JavaScript and 0.1% Python. After a cold restart they got 33 million calls and 6,707 changes. Three nodes did not come up from that restart, which
left 0.7% of the calls unanswered at every rate. The audit read every acknowledged generation and called every service. Promises 1 and 2 held. Deadlines were not judged.

| Calls a second | Success | Ran out their deadline | Wake overhead in ms, p50 |
|---|---|---|---|
| 40,000 | 99.3% | 0 | 6.0 |
| 100,000 | 99.0% | 0 | 7.9 |
| 150,000 | 86% | 1.8% | 84 |
| 200,000 | 55% | 26% | 330 |
| 300,000 | 7% | 90% | ∞ |
| The same with a storm of 50,000; with a node frozen for 15 s | 4%; 3% | 94%; 96% | ∞ |
| The same with 199 machines without power for 10 s; after their start | 7%; 7% | 19%; 76% | ∞ |
| 100,000 again, for 10 s | 10% | 89% | ∞ |

At 100,000 calls a second a node used 122% of a core: 34% in the front, 14% in cell hosts and compilers, and the rest in the tunnel and the system.
It had 113 MiB after the restart, and up to 396 MiB under load. A service took 35 KiB of disk for its five replicas.

That build (`df907c3`) collapsed where it should have refused. On 120 nodes
that share 30 machines, and can answer about 5,000 calls a second, 42,000 a second for 20 s give this in three runs each:

| | That build | `0985576`, whose entries shed calls |
|---|---|---|
| Successes a second | 2,540; 2,420; 2,000 | 6,170; 5,290; 5,480 |
| Calls that ran out their deadline | 74%; 75%; 77% | 2.7%; 3.1%; 2.9% |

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

**Fifteen**, on `ff28737b`, in one run: every call succeeded at 750 a second, and all but 2 of 227,086 at 1,500. Wakes took 12 ms at the median and 83 at p99, against the floor's 4 and 21.
A call took 765 µs, and 586 with no keys. So a key adds about 1,600 µs. By the map, 3% were refused at 2,400 a second.

**Sixty** are in [the record of that build](earlier-figures.md#60-machines). With no keys, a call took these segments:

| | Torpor | The floor | Ratio, for a target of 1.25 |
|---|---|---|---|
| Random entries | 11.1 (the release: 13.3) | 8.6 | 1.29 |
| By the map | 8.0 | 2.8 | 2.9 |
| By the map, with `trust_clock` | 5.7 | 2.8 | 2.0 |

- Nearly all refusals at 750 a second were of [one rule](stalls.md#a-line-that-drains-does-not-stand).
- The tunnel and its kernel work take 55 to 70% of a core, and Torpor about 52. The call thread has half of that and the cell host a quarter. Each of the two waits for a core as long as it runs, or longer.
- One machine in three that we sampled lost half a core or more to its host. We take such entries for the cause of the p99, since no choice of holder avoids an entry.
- The check of the clock is what a call by the map waits for: the median falls from 7.1 to 4.0 ms without it.
- In two runs, one load tool alone saw 1,839 and 16,972 late answers while the rate was raised, and the others 0 to 57. Those that it listed in the first were from five different nodes, so we suspect its own tunnel.

## The target's rate on 400

**The question.** Does a node of 400 carry the 750 calls a second that a node of 60 does? Two strangers there exchange two calls a second, so nothing shares a packet or an acknowledgment.
One machine cannot run 400 nodes at that rate, the simulator has no sockets, and the last collapse did not show on 30 machines. The target names this size, so no smaller cluster answers it.
Six machines first try the scripts, and the JavaScript and Python services that the run on 60 lacked.

**Six** found that the first JavaScript and Python uploads did not end in 120 s beside an import. The compile ran out of its first allowance of memory and began again, and the nodes that waited for it
gave up and compiled too. So we gave each of the 400 both interpreters first, which took 40 to 53 s.

**The steady rate** is in [the record of that build](earlier-figures.md#400-machines-at-the-targets-rate). A call costs what it does on 60. Of the refusals at 300,000 a second, 95% were for a standing line before the core, and half of the nodes had none.
Two load tools saw 2,838 late answers there, and all saw 206,231 while the rate by the map rose to 900,000.

**The run with faults collapsed twice.** It is one run of `b656cc0c`, from cold. Its 50 load tools also probed each node 200 times a second.

| During | Success, % |
|---|---|
| The steady rate | 99.16 |
| A storm of 50,000 services with their own code | 96.1 |
| One service with 15% of all calls | 85.4 |
| Rollouts with one node frozen, after that service had gone quiet | 95.3 |
| Three times the rate, for 10 s | 9 |
| The 15 s after that | 4 |
| 199 machines without power for 10 s | 15 |
| The 55 s after they started | 31 to 39 |

- The hot service's 45,000 calls a second all went to its five replicas. Their leases lapsed, so they gave no sublease, and they stayed down after those calls had stopped.
- We repeated the threefold rate without probes, and counted segments by socket 5 to 13 s after it. A node sent 7,100 to 8,800 a second with data to strangers, against 1,500 to 2,300 when well.
  Few were sent again. So what keeps the network full is our own asking: a call with no holder hails each replica, again and again. We gave the machines back before that run's audit ended, so it has no share of successes.
- Nothing that was acknowledged was lost, and 427,836 answers were late. The cluster was well again once the load had stopped.
- 48 of the load tools that followed the hot service gave up waiting for a rollout of it. Five of them then met its generation 3, with the right version, and reported that no change of theirs had made it.

On 60 machines the same script passed, since a pool there meets a seventh of the hot calls and of the hails. The simulator passed it at 400 because its network had no limit on packets.

## Whether the collapse is mended

**The question.** The bounds on what is sent to a node in trouble, and the gate's, were made against models of a full network. Do they end both collapses on real machines, and the refusals at the steady rate?
Loopback has no such limit on packets. Sixty machines did not collapse, and 150 simulated ones do, so we try 150, with the earlier build too.

Each build ran once, on the same machines, with 190,000 Rust services and 112,500 calls a second. The later build's load began by mistake while its nodes restarted, so its freeze fell into the hot service's time.
The earlier build had no cold restart, freeze or power cut.

| Success at the entries that were well, % | `b656cc0c` | `148703d2` |
|---|---|---|
| The steady rate | 99.83, with a wake p99 of 150 ms | 99.93, with 94 ms. One machine had 85% of the failures. |
| A storm of 7,600 | 99.78 | 99.91 |
| The hot service's first 5 s | 99.40 | 99.999 |
| Its other 20 s | 99.75 | 99.88, with a node frozen |
| The next 30 s | 99.60 | 99.99 |
| Three times the rate | 46 | 53 |
| The first, the second and the next three seconds after that | 79; 97.8; 99.5 | 77; 98.6; 99.93 |
| From 3 s after 74 machines had power again | | 99.99 |
| Late answers in the whole run | 47,689 | 11,592 |

**The earlier build did not collapse on 150, so our guess of the size was wrong, and the question stood.** Only 400 are known to show it. The shortest run that answers has a tenth of the services, and ends soon after the power cut.

**On 400, neither collapse came back** in [one run](earlier-figures.md#400-machines-at-the-targets-rate) with [the bounds](crowds.md). It had other machines and a smaller catalog than the run that collapsed.
The steady rate still loses 0.5%, a third of it at one entry. Over the whole run, the gate's cause `network` made two thirds of the refusals.

## The whole load, with one gate

**The question.** The only run with 2 million services and a storm of 50,000 collapsed, and its repair was shown with a tenth of each. Since then [a window](forwarding-window.md) has replaced
the rate of forwarded calls, judged only by models, which real machines have contradicted before. Does the whole load now pass, with fewer late answers at three times the rate? And what does `trust_clock` give by the map?
The collapse showed neither on 60 machines nor on 150, so it takes 400. Six first try the scripts with this build.

**Neither collapse came back with the whole catalog, but the targets are still missed.** [Earlier figures](earlier-figures.md#400-machines-before-060) has the figures. The build was `f8f066bc` with the API description of `d59e5db6`, and we held the machines for 22 minutes.
The earlier runs had other machines, so each comparison here is rough.

- Late answers fell from 59,152 to 5,095, and the steady rate's failures from 0.5% to 0.17%. The median wake rose from 13 to 24 ms, but this run had probes and that one none. By the map, with none, it was 7.3 against 7.5.
- At the steady rate, each of three sampled machines had 0.5 to 0.7 of a core idle, yet its call threads waited for a core longer than they ran. The tunnel and its kernel work took about 0.75 of a core, and Torpor 0.6.
  We take that wait, at each of a call's steps, for the cause of the p99. One machine had a quarter of the failures, and over half of those by the map at that rate.
- The storm refused 5% of the wakes in its two seconds. Over the whole run, 16,332 refusals were for code that waited to be loaded, which is about the storm's 17,524.
- At three times the rate, 254,000 calls a second succeeded, or 85% of the steady rate's. Of all refusals, 74% were for `network` and 21% for `core_queue`.
- `trust_clock` saves 2.4 segments and 56 µs a call at 308,000 a second. At 766,000 it saves nothing, probably as calls there share their checks of the clock.
- The floor itself had late answers, up to 1.5% in some seconds. So some of Torpor's are the network's or a load tool's. We could not tell how many.
- One upload, of a service with its own code, had no answer in 120 s during the import. Its node logged nothing about it, and went on serving. We guess that it waited for a compiler, and did not trace it.

## Earlier runs on fewer machines

### 39 machines beyond their means

Two-core machines in three zones get Poisson calls over HTTP/2 from 16 other machines. The calls have a deadline of 1 s, and go evenly to 1,760 echo services of
112 tenants. `78c7112` and `326ffb4`, which has the [gate](../docs/overload.md#refusals), ran in turn, three times each. A late answer is a refusal after 1,010 ms, or any other after 1,060 ms.

| Calls a second for each node | | `78c7112` | `326ffb4` |
|---|---|---|---|
| 1,500 for 6 s | Success, % | 86.4; 87.1; 88.5 | 97.3; 97.5; 94.6 |
| 4,500 for 12 s | Successes a second for each node | 905; 926; 916 | 990; 1,035; 1,000 |
| | Ran out their deadline, % | 0.04; 0.02; 0.06 | 0.20; 0.22; 0.37 |
| | Late answers, % | 0.17; 0.10; 0.26 | 0.28; 0.34; 0.59 |
| 250 for the 4 s after that | Success, % | 85.9; 84.8; 87.1 | 82.3; 83.2; 82.0 |
| 250, for 20 s after round trips become 152 ms (two runs, and one) | Success, % | 94.6; 95.0 | 99.99 |
| | TCP segments for each call, with the machines' tunnels | 141; 140 | 66 |

The targets at three times capacity are missed: there are late answers, successes fall to two thirds of their best, most refusals take over 50 ms, and service is not
normal a second later.

### 20 machines

A rehearsal had a twentieth of the services and calls of the [run at the target's rate](#the-run-that-collapsed), with own code for one service in 20. It ran on the build before [followers in reserve](keyed-speed.md#followers-in-reserve), with no faults. At 15,000
calls a second, which is the target's rate for each machine, 99.97% succeeded. Wakes had a p50 of 5 ms and a p99 of 41 ms, and the storm raised that to 47.

### 10 and 50 machines

There are 500 services for each node, and each rate lasts 15 s, of which the first 3 are left out. Every promise held. The runs on 10
machines predate [changes that save packets](peer-links.md#busy-pairs), so the comparison is if anything kind to 50.

| Calls a second for each node | Success on 10 | Wake p99, ms | Success on 50 | Wake p99, ms |
|---|---|---|---|---|
| 300 | 100% | 27 | 99.95% | 43 |
| 400 | 99.98% | 32 | 99.2% | 120 |
| 500 | 99.91% | 61 | 96.3% | 270 |
| 600 | 98.7% | 130 | | |

At 99.9% success, a node of 50 carries 60% of what a node of 10 does. The target of 80% is **missed**: nine calls in ten take a hop
instead of five, and [packets are what costs](#what-broke-first-packets) on these machines.

At 300 calls a second for each, one zone of 17 machines was cut off, and then lost its disks. Nothing that was acknowledged was lost. Through
the other machines, 4% of the calls failed in the first 2 s, and 0.3% after that, against 0.5% before the loss. The slowest change took 6.2 s, including
attempts at lost machines. In another run all 50 lost power at once. Nothing was lost, and every call succeeded from 4 s after their start.
