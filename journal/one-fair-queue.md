# One fair queue, and real costs

## The problem

Eleven queues each had their own lines for tenants, and most counted items. What cost a node most was charged to nobody: bytes on their way to a shard,
the buffers of control connections, large loads of code, and TLS handshakes.

## One crate

`crates/fair` has the share rule, `FairQueue` and `Budget`, with the order of the [earlier attempt](not-taken/one-queue.md): least held, then least cost used.
They replace the server's two budgets, and the queues for cells, firings, the store's readers, a leader's waiting RPCs, large reads and large outcomes.
Those replacements were not timed by themselves. A cell host's CPU scheduler, its limits on small loads, and the compilers' queue stay apart.

A shared budget lets a small waiter pass one that does not fit, which can starve a large one. Windows and threads therefore use `Budget::unshared`, where nobody passes.

## The bystander

```sh
torpor-bench scenario noisy --services 3000 --own-code-every 50 --node-cores 6 --memory 2GiB
```

Three nodes share six cores of a quiet AMD EPYC, and the senders have 26 others. Both builds are without LTO. The bystander makes 300 calls, 60 calls with keys and 50 deploys
a second for 4 s, which is too few to prove 99.9%. A figure is a p99 in milliseconds, where all succeeded. Ranges are of three alternating runs, and the other rows of one.

| Beside | Release `14d1862`: calls | Keys | Deploys | `015cc6e6`: calls | Keys | Deploys |
|---|---|---|---|---|---|---|
| Nobody | 1.8–2.1 | 5.7–6.7 | 5.8–6.6 | 1.9–2.1 | 3.8–4.8 | 5.8–7.0 |
| `answers` | 97–99% | 1–10% | 5–8% | 77–110 | 171–218 | 214–246 |
| `handshakes` | 5% | 2.5% | 14 | 3.7 | 5.8 | 9.0 |
| `large-wakes` | 89% | 84% | 270 | 438 | 444 | 310 |
| `deploys` | 9–72 | 105–163 | 98–99.5% | 8–21 | 25–58 | 78–117 |
| `swarm` | 99.1% | 98.8% | 5.7 | 2.5 | 4.6 | 6.8 |
| `connections` | 62–67 | 72–77 | 14–17 | 25–36 | 32–42 | 19–25 |
| `firings` | 29 | 112 | 98 | 32 | 97 | 147 |
| `all` | 11–22 | 20–22 | 14–21 | 14–21 | 24–31 | 18–27 |

The bystander now loses nothing. Its p99 stays within 10 ms of its own only beside `handshakes` and `swarm`, and beside `all` it is a little worse. The later build has other changes too,
and `swarm` and `large-wakes` owe their gains to those.

## Each change

**Handshakes** have threads of their own, below the guests, which tenants share by time. From `67e6f0af` to `548b4c84`, in three runs, the bystander's calls went from 64–67% to 100%, with a p99 of 4.1–4.7 ms.
Late answers went from 82–103 to none, and the flood got as many handshakes as before. Only the answer to a hello moves there, as the rest is cheap. The gain of tickets was not measured.

**Connections count by all their bytes.** Between the same two commits, beside `deploys`, the flood's broken connections fell from 9,700–12,100 to 58–94, and its deploys rose from about 900 to 1,200.
The bystander had lost one deploy of 600, and lost none. But their median rose from 8–10 to 15–21 ms: the flood now gets 100,000 refusals, all on the one control thread.

**[Windows on the way to a shard](fair-shards.md)** are aimed at `answers`. The heavy tenant got 162–175 answers in a phase, against 171–249. They were timed only against the release.

**[Turns at a thread](bugs/connections-take-turns.md)** are aimed at `connections`, and were also timed only against the release.

**Large loads** take turns in each host, one read and one expansion at a time, where a tenant had four. That came after the table, and is not timed.

## Paces, and smaller batches

The same command, with `--noises` for these seven, ran three times for each build in turn. The bystander lost nothing. Figures are p99s in milliseconds.
The later build's third run, in brackets, waited 40 s in all for its virtual cores, where the others waited 0.1 s.

| Beside | `9880a338`: calls | Keys | Deploys | `f9ddfcd6`: calls | Keys | Deploys |
|---|---|---|---|---|---|---|
| Nobody | 1.8–2.2 | 3.8–4.7 | 6.2–7.4 | 1.8–2.0 (5.6) | 3.3–4.0 (12) | 6.5–6.8 (12) |
| `swarm` | 2.9–3.4 | 4.9–6.0 | 6.9–7.3 | 2.7–2.8 (5.3) | 4.4–4.5 (9.7) | 6.4–7.6 (11) |
| `handshakes` | 4.2–4.9 | 7.8–9.9 | 10–11 | 3.4–4.4 (6.6) | 6.8–7.2 (11) | 8.1–9.7 (16) |
| `large-wakes` | 157–267 | 171–238 | 82–190 | 5.1–6.2 (14) | 7.8–10 (36) | 9.3–11 (46) |
| `deploys` | 20–55 | 55–108 | 98–101 | 5.0–6.6 (21) | 16–79 (65) | 22–68 (97) |
| `firings` | 26–32 | 70–109 | 78–163 | 9.8–11 (12) | 32–39 (37) | 39–46 (48) |
| `answers` | 105–125 | 200–286 | 229–320 | 33–44 (52) | 102–107 (140) | 145–161 (176) |
| `all` | 16–21 | 21–27 | 19–26 | 22–24 (28) | 24–29 (31) | 15–16 (27) |

So the p99 is within 10 ms of the bystander's own beside `swarm` and `handshakes`, and in two runs of three beside `large-wakes`. Beside `all`, calls are a little slower than before.
The later build has many other changes, and none was timed alone there. We credit the gain beside `large-wakes` to changes in how hosts load and drop large code.

- **Large changes** are read at 2 MiB a second for each tenant. The flood's deploys within the phase fell from about 1,170 to 430, and its broken connections from 29–58 to none.
- **Firings** start 32 at a time and are recorded 64 at a time, where both were 256. The bystander's median with keys rose from 3.8 to 8–11 ms.
- **Large bodies with keys** are refused by their heads, beyond 24 MiB a second for each tenant and thread. The flood's answers within the phase fell from about 138 to 71–108.
  Letting them wait for up to 2 s did better: in one run each on two cores, the bystander's median was 7.5 ms, against 69 with refusals and 219 with neither. It was not taken, as it adds a wait to promise 3.

## What is left

The causes come from profiles on two cores, taken before these changes. What remains after them is inferred.

| Beside | Why it still misses |
|---|---|
| `answers` | Call threads and links outrank guests, and spend their time on the flood's bodies. Its clients ignore a refusal, so they now open 13,000 to 18,000 connections in a phase. |
| `deploys` | The listener cannot hold 1,000 waiting clients. The rest get about 100,000 refusals on the one control thread, which took a quarter of the CPU. |
| `firings` | Their batches fill the core's turns and the thread that applies entries. |
| `all` | The six cores are saturated. Nothing was changed for this. |

## The thresholds behind the causes and queues

| Where | Cause | Meaning |
|---|---|---|
| Edge | `core_queue` | The tenant's window at the [door](../docs/overload.md#the-gate) is full, or this call has waited [too long](../docs/overload.md#refusals) for its thread or the core. The thread refuses only while over 512 calls are late, and only tenants that have many of those. |
| Entry | `network` | The [gate](../docs/overload.md#the-gate) is closed, and the call would wait there for over 60 ms, or 15 ms in an overload. A tenant with few calls gets twice that. Or no holder's [window](../docs/queues.md#large-clusters) has had room for 500 ms |
| Holder | `route_queue` | 256 routes are being read, and that takes over 50 ms. The tenants with the fewest reads are not refused. |
| Holder | `route_wait` | The route was not read within 500 ms, or by a short deadline beside 32 reads or more |
| Ledger | `ledger`, `leader` | The tenant's [large outcomes](../docs/queues.md#the-way-to-a-shard) are backed up. Or claims take over 50 ms with 256 waiting at the leader, and this tenant is not among those with the fewest. The answer is `undecided`. |

| What | Rule |
|---|---|
| Streamed responses | Their windows take only spare room for bodies: half of it for one tenant, and a quarter for windows over 64 KiB. A stream that finds none keeps its seat, and has a window of 2 KiB. |
| Cell hosts | One in eight is kept quiet for tenants that hold few cells. While more than three calls are waking on a host, calls whose code is loaded go first there, within their tenant's share. |
| Responses of 2 to 16 KiB between nodes | Once a tenant's queue for over 100 ms on the way to an entry, their holder lets it have under way only what that way has carried in 300 ms. Its other calls there get `overloaded`. With two such ways, that holds on each that carries such responses of it. That ends 500 ms after the queue. |
| Calls wait for their bodies | They hold no seats, and have one tenant's share of the room between them, whatever their names. Their heads may take a quarter of it. Beyond either, those that have not moved for the longest get `overloaded`, unless their tenant holds little. |
| A call thread serves several tenants | Each may send 24 MiB a second of bodies over 16 KiB with keys, and 12 MiB at once. More get `overloaded`. Tenants count as one until a call with a key has run for them there. |

One compiler is kept for small uploads, and goes to the tenant whose present uploads have had the least time.

Over HTTP/2, a refusal at the [door](../docs/overload.md#the-gate) costs about a twentieth of a trivial call, if the request states a length under 64 KiB and the client's window is 1 MiB or more.
Any other costs a sixth or more.

| Queue | Holds | Bound | When it is full |
|---|---|---|---|
| `call_connections`, `control_connections` | Open connections. Each counts for the tenant of its latest request, and by its size if memory is the tighter bound. | Sized, shared | Those that keep the node waiting [are closed](../docs/queues.md#connections). A tenant over its share gets `overloaded`, unless idle ones give way. |
| `open_name_lookups` | Requests for a [host name](../docs/domains.md#for-the-operator) that the edge has not cached. Those whose tenant is unknown count as one tenant's. | 4,096, shared. Of those, 2,048 may wait for a leader, for 500 ms, and shards share that room. | `overloaded` |
| `body_bytes` | Requests from their first byte, and responses until their client or their caller's host has read them, if their bodies are over 2 KiB. A request's head counts beyond 3 KiB, with 128 bytes for each header. | Sized, shared | A request gets `overloaded`, or `route_unavailable` if it was forwarded. A response goes to the reserve. |
| `upload_bytes` | Bodies at the control listener, and its answers of 1 MiB or more | Sized, shared | `overloaded`. Transfers that have stalled for 2 s, or are slower than 8 KiB a second, then give way to its repeat: first its own tenant's. |
| `outbound_connections` | Guests' open requests to servers, and their TCP connections. Connections that only wait for their servers to close use what is left, and a sixth more. | Sized, shared | The request or the connection fails at once. Those that wait give way to a new one: the tenant with the most loses its oldest. |
| Large outcomes | Recorded outcomes of over 8 KiB, on their way to a repeat of their key | [A window](../docs/queues.md#the-way-to-a-shard) | The repeat waits, until its deadline. So it does while the link is too slow for its outcome to come in time, or while its tenant's callees' answers pile up before a cell host. |
