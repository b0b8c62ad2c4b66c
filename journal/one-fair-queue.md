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

## What is left

- Beside `answers`, even plain calls have a median of 15 to 20 ms, in both builds. That crowd's guest is an echo, so its requests have 1 MB too, and the core hashes each in its turn, also those that it then refuses.
  We suspect that, and have not profiled it.
- We did not look for the causes beside `firings` and `all`.
