# Figures of earlier builds

Other entries cite these runs. [Performance](../docs/performance.md) has the present figures.

Unless a section says otherwise, its figures are from a release build on an otherwise idle virtual machine: 32 AMD EPYC
cores, 125 GiB, Linux 6.18, ext4 on a virtual disk that reads about 2 GB/s, and a limit of 20,000 descriptors. All nodes
and [the load tool](../docs/load-tool.md) share it. Sections come from different builds and different machines of that kind. Their hosts
have other guests, so speeds vary by up to three times. A figure is from one run unless more are named.

Overhead is the time from a call's scheduled send to its last byte, less the work asked of the guest. It is
infinite (∞) for a call that is refused or late. Scenarios use three nodes and HTTP/2 unless stated.

## Against release 14d1862

That release and `0074bab4` ran in turn, three times each, as plain release builds under the same load tool. The archive's [trained build](trained-build.md) takes about a sixth less CPU still.

```sh
run() { torpor-bench generate --size-kb 72 --changes 0 $1 >t.jsonl; torpor-bench replay t.jsonl --protocol http2 $2; }
run '--services 2000 --active 0.1 --rate 750 --seconds 6 --keyed 0' '--nodes 1 --cores 2 --own-code-every 40'
run '--services 2000 --active 0.1 --rate 10000 --seconds 5 --keyed 0.1' '--nodes 5 --own-code-every 40'
run '--services 3000 --active 0.5 --rate 4000 --seconds 6 --keyed 0.1' '--nodes 40 --cores 1 --cells 64 --own-code-every 500'
run '--services 400 --active 0.5 --rate 60000 --seconds 3 --keyed 1' '--nodes 5 --own-code-every 40'
torpor-bench versus examples/hello/hello.wasm --cores 2,16
```

| Median, and range | `14d1862` | `0074bab4` |
|---|---|---|
| One node, 750 calls a second: µs of CPU a call | 556 (525 to 588) | 393 (375 to 420) |
| Five nodes, 10,000 a second, a tenth keyed: µs of CPU a call | 1,041 (959 to 1,090) | 788 (783 to 804) |
| Wake overhead, p99 in ms | 19.6 (17.5 to 21.9) | 10.8 (8.3 to 11.1) |
| Keyed overhead, p50 in ms | 7.3 (6.6 to 8.9) | 3.4 (3.4 to 3.5) |
| TCP segments a call | 7.9 (7.6 to 7.9) | 9.1 (9.0 to 9.1) |
| 40 nodes, 4,000 a second, a tenth keyed: µs of CPU a call | 2,429 (2,426 to 2,463) | 1,431 (1,358 to 1,485) |
| TCP segments a call | 31.1 (29.9 to 31.3) | 18.8 (18.6 to 19.1) |
| Warm overhead, p99 in ms | 98 (48 to 128) | 112 (85 to 175) |
| Success | 100% | 99.93% (99.93 to 99.97) |
| Five nodes, 60,000 a second, all keyed: success | 29% (26 to 30) | 41% (39 to 42) |
| `hello` on 2 cores, 64 clients: thousands of calls a second | 22.9 (21.6 to 23.3) | 32.9 (30.4 to 33.4) |
| µs of CPU a call | 87 (86 to 93) | 47 (47 to 51) |
| `hello` on 16 cores, 512 clients: thousands of calls a second | 124 (122 to 129) | 148 (146 to 154) |
| µs of CPU a call | 101 (99 to 103) | 72 (72 to 76) |

Every promise held in every replay. The targets of 2.5 times the calls for each core, and of a wake p99 of 3 ms, are missed. On 40 nodes a few calls fail that did not in the release.

## Skewed traffic with rollouts

```sh
torpor-bench generate --services 5000 --rate 20000 --seconds 10 --changes 10 >trace.jsonl
torpor-bench replay trace.jsonl --nodes 5
```

Five nodes start cold, with components of 100 KB on average, and get 203,653 calls. Every promise held in all three runs.
Times are p50 / p99 in ms.

| | Run 1 | Run 2 | Run 3 | `baseline` |
|---|---|---|---|---|
| Success | 100% | 100% | 100% | 100% |
| Wake overhead | 2.2 / 12.0 | 2.3 / 13.5 | 2.2 / 13.3 | 4.6–5.5 / 50–64 |
| Warm overhead | 1.0 / 8.0 | 1.1 / 8.4 | 1.1 / 8.4 | 1.8–2.2 / 39–46 |
| Keyed overhead | 7.7 / 14 | 8.0 / 15 | 8.0 / 16 | 35–43 / 78–95 |
| The load tool's lateness, which is part of each overhead | 0.08 / 0.5 | 0.08 / 0.5 | 0.08 / 0.6 | 0.09 / 0.7–1.0 |
| Acknowledgment of a change | 5.7 / 205 | 5.9 / 230 | 5.9 / 202 | 20–25 / 39–48 |
| Calls a second for each core | 1,384 | 1,348 | 1,365 | 1,086–1,109 |

The last column is the first whole build, `a96de09`, in three runs that alternated with these. Only the slowest of the 108 changes are worse than there. In a like trace, those were the
changes of the first half second after the restart, when a new leader still waits out old leases.

In another trace, with 3,000 services at 30,000 calls a second and no changes, one of the five nodes was killed after 4 s. Eight calls failed,
all on their way through that node. In the next second, the p99 was 4.5 ms for wakes and 3.4 ms for warm calls without a key, which is no worse than before.
Calls with a key wait for an election. That begins [within tens of milliseconds](failover.md) if the leader's process has ended, and after 600 ms if it is only silent.

## Wakes at peak

```sh
cargo build --release -p torpor-cell --example bare
torpor-bench scenario wake --bare target/release/examples/bare
```

10,000 dormant services, each with its own 74 KB component, are woken in 4 s from a cold page cache, beside warm traffic. The nodes
have 22 cores and the senders the rest. Their warm capacity was 139,630 calls a second.

| Wake overhead in ms | p50 | p99 | p99.9 |
|---|---|---|---|
| At 70% of capacity | 4.2 | 14.0 | 24.4 |
| At 35% | 2.1 | 4.4 | 5.7 |
| At 1% | 1.9 | 4.0 | 5.8 |
| Bare Wasmtime, idle, with no network | | 0.91 | |

| Target at 70% | Result |
|---|---|
| 99.99% of the wakes succeed | Met: all did, at each load |
| p99 within 3 times bare Wasmtime's, and p99.9 within 5 times that limit | Both missed |
| p99 within a tenth of the time to start a precompiled `wasmtime serve` | Missed. That took 24.1 ms at p99, measured with `--wasmtime PATH` on a busy machine |

One host's CPU time, from `cargo run --release -p torpor-cell --example hop -- FILE.wasm` on a busy machine, in three runs:

| A call to the load tool's component | µs |
|---|---|
| Always the same | 17 to 20 |
| 100 in turn | 27 to 62 |
| A wake in a storm, from the page cache | 360 to 385 |

## Wake storms

```sh
torpor-bench scenario storm
```

Each of 50,000 services has its own 74 KB component. Three replicas take 17 GB, and deploying takes
eight minutes. Every node restarts with its files out of the page cache. Warm services get 5,000 calls a second meanwhile.

The target is 99.9% success with a p99 overhead of 20 ms, and 5 ms for the warm calls. These are three runs of `ffe09d4d`, without LTO.

| Storm | Wakes that succeed; their p99 in ms | Warm calls that succeed; their p99 in ms | Target |
|---|---|---|---|
| In 1 s | 88%, 91%, 91%; ∞ | 99.9%, 99.8%, 99.9%; 65, 75, 64 | Missed |
| In 2 s | 100%; 14, 17, 17 | 100%; 8, 8, 11 | None |
| In a third of a second | 32%, 34%, 31%; ∞ | 90%, 94%, 89%; ∞ | Met: no answer is late |

So this machine wakes about 45,000 services a second, which takes all its cores, and refuses the rest. Release `14d1862` answered 53% of the wakes in 1 s.

A storm three times the size meets its target of only refusing. It was a trace that calls each of 150,000 services once within
a second, with a deadline of 1 s, run with `replay --nodes 3 --protocol http2 --own-code-every 200 --senders 8`.
76,317 calls succeeded, and all others were refused. The longest wait was 400 ms.

`torpor-bench scenario schedules` fires the storm of 50,000 from schedules, which read code ahead and repeat refused firings. Every firing
succeeded and was recorded once, 36 ms late at p50 and 116 ms at p99. Of the warm calls, 99.4% succeeded, and their p99 was 95 ms. That misses the target.
That build claimed ticks ahead of time. Firings now also wait for one commit, which is not measured.

## Large components

Each was deployed by `torpor-bench replay`, from a trace with that `size_kb`, and is half code and half data. One node on four cores of a busy machine restarted with a cold
page cache, and got one call for each. The builds have no LTO. The target is 25 ms.

| Cold call, ms | 8 MB | 20 MB | 40 MB |
|---|---|---|---|
| Now, nine runs | 11 to 21 | 17 to 22 | 28 to 38 |
| Release `14d1862`, three runs | 26 to 28 | 90 to 104 | 171 to 212 |

Most of that time is for the data, which [a wake loads whole](../docs/code.md#what-a-wake-loads).

## Many services

```sh
torpor-bench scenario many --services 100000 --own-code-every 10
```

It compares the capacity for Zipf traffic over all services with that for one, after six calls to each service. 100,000 services
answered 116,973 calls a second, which is 58% of one service's 200,659. That meets the target of half.

One service in ten has its own code there, and the others share an engine. With its own code for each, an earlier build kept 48% at
50,000 services, and 100,000 were not measured.

## Forwarded calls

```sh
torpor-bench scenario forwarded --nodes 10
```

Five of the nodes take all calls, first for about 1,000 services that they hold and then for as many that they do not. No service is called
often enough to spread. CPU is that of all nodes, less what they use when idle. The target of 1.5 times is missed.

| Calls a second | Local: CPU each; p50 / p99 | Forwarded | Ratio of CPU |
|---|---|---|---|
| 10,000 | 349 µs; 0.9 / 2.7 ms | 612 µs; 1.5 / 3.5 ms | 1.75 |
| 40,000 | 254 µs; 2.0 / 7.0 ms | 427 µs; 3.6 / 9.8 ms | 1.68 |

## Calls with keys

```sh
torpor-bench scenario keyed --nodes 5
```

Every call has its own `Idempotency-Key` and goes to one of 200 services. Each rate lasts 5 s, and every promise held.

| Offered per second | Success | Overhead in ms, p50 / p99 | CPU for each call, all nodes |
|---|---|---|---|
| 12,500 | 100% | 5.8 / 16 | 891 µs |
| 25,000 | 100% | 7.7 / 19 | 659 µs |
| 37,500 | 100% | 13 / 31 | 521 µs |
| 50,000 | 100% | 24 / 45 | 428 µs |
| 62,500 | 92.84% | 52 / ∞ | 349 µs |

That is one run of `d8ba4220` without LTO, on a 32-core AMD EPYC machine that ran nothing else. [The journal](keyed-speed.md#what-limits-the-rate) has two more, of slightly different builds. One had 99.74% at 50,000.

| Target | Result |
|---|---|
| 100,000 a second with 99.9% success, also with half for one service | Missed: 50,000 either way |
| Under 10% less capacity with ten million stored keys (`--keys 10000000`) | Missed: 26% less than with 920,000 |
| A p99 under 250 ms in the second after a leader is killed | Met: 53 to 128 ms, at 70% to 100% of the capacity |
| A key adds at most two commits | Met: 1.6 ms at 1,000 calls a second, where a commit takes 1.7 |

## Against build 5cd6a74

Sections that name no build are from builds up to `5cd6a74`. Here that build and `ce474a0` ran in turn, five times each, on a 32-core AMD EPYC machine that ran nothing else.

```sh
torpor-bench generate --services 300 --rate 8000 --seconds 5 --keyed 0.2 --changes 2 >t.jsonl
torpor-bench replay t.jsonl --nodes 3
torpor-bench versus examples/hello/hello.wasm --cores 8,1 --clients 32 --seconds 2
```

| Median, and range | `5cd6a74` | `ce474a0` |
|---|---|---|
| Thousands of warm calls a second, 1 core | 16.3 (13.7 to 17.3) | 14.9 (14.4 to 16.0) |
| The same, 8 cores | 93 (80 to 97) | 91 (84 to 105) |
| The trace: warm overhead, p50 in ms | 1.53 (1.49 to 1.69) | 1.61 (1.45 to 1.68) |
| The trace: keyed overhead, p50 in ms | 5.8 (5.6 to 6.7) | 6.3 (5.5 to 6.5) |

The ranges overlap. Storms, overload and tenants with storage quotas have not been measured on `ce474a0`.

## Warm calls

```sh
guests/build.sh axum
torpor-bench versus examples/hello/hello.wasm examples/hello-p3/hello.wasm guests/target/axum-guest.wasm{,:/grow} \
  --cores 1,8,16 --clients 32 --seconds 1 --wasmtime PATH --workerd PATH
```

Thousands of calls a second over HTTP/1.1, with one node. The peer is `wasmtime serve` 48.0.8 with the better of its
two best settings for fresh instances. Torpor has Wasmtime 48.0.12. The target is twice the peer on 8 and 16 cores.
Machines of this kind differ by up to three times, and this was a slow one, so trust the ratios.

| Guest | Cores | Torpor | Peer, fresh | Ratio | Peer, instance reused |
|---|---|---|---|---|---|
| Small Rust | 1 | 15.7 | 6.7 | 2.3 | 22.5 |
| | 8 | 85.2, 88.3 | 51.1, 54.0 | 1.7, 1.6 | 133, 146 |
| | 16 | 125, 151 | 93.1, 106 | 1.3, 1.4 | 242, 248 |
| `wasi:http` 0.3 | 1 | 14.0, 16.6, 11.1 | 6.3, 6.1, 4.7 | 2.2, 2.7, 2.4 | 14.7, 11.9, 8.0 |
| | 8 | 73.2, 58.4, 72.5 | 42.3, 34.4, 36.3 | 1.7, 1.7, 2.0 | 80.3, 43.1, 58.0 |
| | 16 | 114, 140, 86.9 | 66.6, 87.3, 52.5 | 1.7, 1.6, 1.7 | 113, 148, 62.5 |
| axum | 1 | 8.2 | 5.8 | 1.4 | 15.4 |
| | 8 | 68.2, 71.8 | 43.2, 43.6 | 1.6, 1.6 | 90.1, 91.9 |
| | 16 | 110, 117 | 76.4, 79.3 | 1.4, 1.5 | 160, 162 |
| axum that grows memory | 1 | 4.6 | 4.6 | 1.0 | 13.2 |
| | 8 | 44.3, 38.2 | 15.2, 15.0 | 2.9, 2.5 | 69.6, 83.7 |
| | 16 | 75.5, 81.9 | 11.6, 12.1 | 6.5, 6.8 | 138, 136 |

Each number in a cell is one run. Only the guest that grows its memory meets the target. All four [run directly](../docs/writing-services.md#speed).

The 0.3 rows are from a later build, with `--seconds 2`, on a machine whose host was busy. One run of the other guests there gave these ratios on 1, 8 and 16 cores:
2.1, 1.7 and 1.3 for small Rust, 1.9, 1.5 and 1.2 for axum, and 1.2, 5.3 and 7.1 when it grows memory. In that last run on 8 cores, 0.1% of the calls did not succeed.

On another such machine, workerd made 17.8 on one core, where the peer made 8.1. It reuses one JavaScript isolate.

The target of 300,000 calls a second on one machine, load tool included, is missed: five nodes of an earlier build gave about 69,000 good
answers a second to [mixed traffic](call-path.md#what-is-still-slow) that offered 200,000.

## The second clock

```sh
torpor-bench generate --services 20 --active 1 --keyed 0 --changes 0 --rate 200 --seconds 8 >trace.jsonl    # and --rate 4000
torpor-bench replay trace.jsonl --cluster cluster.json --no-restart --protocol http2 --senders 1 --own-code-every 100
```

A call that its entry runs waits until [a peer has checked that node's clock](../docs/promises.md#a-clock-that-stands-still). Three nodes of one core and the load tool
shared four cores of a busy AMD EPYC virtual machine. These are the ranges of three runs, in a build without LTO.

| Calls a second | `trust_clock` | p50, ms | CPU a call, µs | Segments a call |
|---|---|---|---|---|
| 200 | `false`, the default | 1.8 to 2.0 | 1,930 to 2,020 | 11.2 to 11.7 |
| 200 | `true` | 1.5 to 1.7 | 1,520 to 1,710 | 6.9 |
| 4,000 | `false` | 2.3 to 4.2 | 437 to 474 | 6.0 to 6.5 |
| 4,000 | `true` | 1.9 to 2.7 | 358 to 405 | 3.5 to 3.6 |

One run at 4,000 with the default refused 2% of its calls. Between real zones, a call takes at least one round trip to another zone.

## What one user waits for

```sh
torpor-bench waits
```

One request at a time goes to three idle nodes. A command's time is a whole run of `torpor`, 20 times, or 3 times for `up`. The component has 72 KB.

| Command | Median, ms | Worst, ms |
|---|---|---|
| `up`, a new cluster; after a crash | 554; 510 | 554; 550 |
| `--version` | 4.6 | 5.6 |
| `deploy`, new code | 107 | 560 |
| `deploy`, a template with new data | 19 | 115 |
| `deploy`, uploaded before | 18 | 20 |
| `rollback`, `delete` | 14, 13 | 15, 14 |
| `list`, `status`, `history`, `cluster status` | 8 to 9 | 12 |
| `logs`, `call` | 12 | 18 |

Calls go to `guests/probe.wasm`, which sends the body back. With a new connection, an empty call takes 0.55 / 0.97 ms.

| p50 / p99 in ms | No body | 1 KiB | 64 KiB | 1 MiB | 16 MiB |
|---|---|---|---|---|---|
| HTTP/1.1 | 0.33 / 0.67 | 0.34 / 0.68 | 0.59 / 1.2 | 6.4 / 10 | 113 / 146 |
| HTTP/2 | 0.38 / 0.77 | 0.42 / 0.79 | 0.83 / 1.5 | 5.9 / 8.4 | 119 / 142 |

## Overload

```sh
torpor-bench scenario overload
```

The nodes are confined to six cores, and are offered three times their capacity for 5 s. The targets are
successes above 90% of their best, 99% of refusals within 50 ms, no late answer, no election, and normal
service 1 s after the drop. Ranges are of three runs, on an earlier build. No run had an election or a late answer.

| Guest | Capacity per second | Worst second | Refusals in ms, p50 / p99 | Normal after | Targets |
|---|---|---|---|---|---|
| 1 ms of CPU | 4,310–4,514 | 91–94% | 1 / 97–99 | 0.25 s | Missed |
| Trivial | 48,125–58,980 | 51–73% | 4–7 / 107–127 | 0.25–3 s | Missed |
| 1 ms of CPU, keyed | 2,529–2,724 | 88–90% | 35–43 / 119–123 | 0.25 s | Missed |
| Trivial, keyed | 14,641–16,095 | 60–87% | 2–4 / 150–176 | 0.25–3.75 s | Missed |

The last row is with `--nodes 2`, on four cores of a machine that was shared with builds.

At ten times the capacity of trivial guests, one node on two cores [answers every call](cheap-refusals.md#figures), up to 0.7% of them late. Its worst second has 33–50% of its best.

Refusals take their CPU from the calls, which shows most where the calls are trivial. [The journal](admission.md#refusing-at-the-edge)
compares these runs with earlier builds.

## Noisy tenants

```sh
torpor-bench scenario noisy
```

A bystander makes calls, calls with keys and deploys beside each kind of noise. Its target is 99.9% success, with a p99 within 10 ms of its own when alone.
At `f9ddfcd6` it lost nothing. Its p99 met the target beside two of seven noises, and beside a third in two runs of three. It missed
by most beside keyed answers of 1 MB (33 to 52 ms for a call, and up to 176 ms for a deploy). [The journal](one-fair-queue.md#paces-and-smaller-batches) has each figure.

## Calls in flight

```sh
torpor-bench scenario in-flight --nodes 5
```

The target of 30,000 calls that each wait 100 ms takes 300,000 calls a second, and is missed. Its limit is the
CPU, not the cells or the descriptors. Ranges are of three runs, and every promise held.

| Offered per second | Wait | Success | Overhead in ms, p50 / p99 |
|---|---|---|---|
| 50,000 | 100 ms | 100% | 3.8–4.0 / 6.9–15.3 |
| 100,000 | 100 ms | 83.8–90.1% | 27–34 / ∞ |
| 30,600, on a later build | 1 s | 91.2–93.7% | p99 ∞ |

In the last row, five nodes that share 125 GiB stop at about 29,200 calls at once. On 32 GiB they stop at 6,300.

A call costs [less as the rate rises](sparse-calls.md). With `--services 1600 --nodes 1` on eight cores of a shared machine,
in one run under `perf`, the node used 470 µs of CPU for each at 1,600 calls a second, and 240 µs at 9,600.

## Streams and waiting calls

Ranges are of three runs on one node with the defaults, on an AMD EPYC with 32 cores and 128 GiB. Every call succeeded.

| `torpor-bench streams` | Result |
|---|---|
| `crowd 50000` | 50,000 streams over HTTP/2, each with an event a second, take 68 KB each and 6.6–6.9 cores. Another tenant's p99 is 2.0–3.6 ms. |
| `--node-cores 6 crowd 10000 --waiting` | 10,000 waiting calls take 66 KB each. Another tenant's p99 is 0.6–1.1 ms. |
| `--node-cores 6 bulk` | One way: 1.4–2.3 GB/s over HTTP/1.1, and 0.9–1.6 over HTTP/2, in up to 5 MiB. Both ways at once: 0.6–0.8 GB/s, in up to 12 MiB. |
| `--node-cores 6 echo 16777216` | 27–30 ms at the median, and 21–26 ms with `--streaming` |

## Key-value data and tenants

`torpor-bench tenancy`: three nodes and the load tool on 8 of the cores, while other work used the rest and the same
disk. Each call goes to one of 30 services and makes one operation; a refused or failed call counts as infinite.
Times are for the whole call in ms, as the range of three runs.

| Calls a second | | No operation | `get` | `set` of 100 bytes | `increment` |
|---|---|---|---|---|---|
| 200 | p50 | 0.9–1.2 | 1.7–2.2 | 2.8–3.7 | 2.2–3.5 |
| | p99 | 1.4–1.8 | 2.8–3.3 | 5.5–6.3 | 4.1–5.3 |
| 5,000 | p50 | 0.5–0.6 | 1.5–1.9 | 4.7–5.6 | 4.6–5.5 |
| | p99 | 4.7–5.8 | 2.8–3.7 | 12–17 | 11–17 |
| 20,000 | p50 | 0.6–0.8 | 3.9–5.4 | 19–24 | 16–19 |
| | p99 | 8.4–9.4 | 16–23 | 93–∞ | 48–∞ |
| | Failed of 60,000 | 0 | 0–114 | 270–702 | 0–2,382 |

So 20,000 writes a second is just beyond what these 8 cores carry. Control requests, one after another, for a tenant
with 200 services:

| Request | p50, ms | p99, ms |
|---|---|---|
| Set a secret | 1.8–2.1 | 2.5–3.4 |
| Deploy uploaded code, with no quota | 2.2–2.8 | 2.8–3.6 |
| The same under quotas | 3.9–5.2 | 5.0–6.4 |
| The same, refused after counting every shard | 4.0–6.0 | 5.2–14 |
| Set quotas, add a token or revoke one | 1.2–1.8 | 1.5–8.0 |
| Show the tenant | 1.5–2.1 | 1.8–4.4 |
| A page of tokens, usage, audit entries or tenants | 0.6–1.1 | 0.9–1.6 |

## The store

```sh
cargo run --release -p torpor-store --example measure -- EMPTY_FOLDER 2000000
```

One store with all services in one group, on eight cores, with builds on the others and on the same disk. Each
opening follows a crash, and starts from a cold page cache. Times are p50 and p99.

| | 10,000 services | 2 million |
|---|---|---|
| Import, in batches of 250 | 72,000 a second | 34,000 a second |
| Opening, in mid-import | 75, 78 ms | 518, 605 ms |
| Opening, after a pause in writing | 7, 10 ms | 40, 57 ms |
| Then loading all indexes and filters, in the background | 1 ms | 187 ms |
| Reading a cold route | 45, 106 µs | 56, 227 µs |
| Listing a tenant's 50 services, cold | 54, 126 µs | 129, 308 µs |
| Appending a deploy, with both syncs | 396, 554 µs | 377, 611 µs |
| Applying it, cold | 148, 301 µs | 242, 666 µs |
| Disk per service, with its deploy's receipt | 539 bytes | 357 bytes |
| The process's peak memory | 22 MB | 62 MB |

A store keeps at most 32 MiB of recent changes in memory, and 32 MiB of indexes and filters. Opening repeats the
recent changes, which is why it is slower in mid-import.

## Capabilities

`cargo test --release -p torpor-cli --bench capabilities -- --nocapture`: five idle nodes on eight cores, while the machine's
other cores were busy. A guest repeats one use 50 times, so each figure includes a fiftieth of its own start. Each is the median of 15
calls, spread over the nodes. Outbound requests go to loopback, over a kept connection.

| Use | WASI 0.2, µs | WASI 0.3, µs |
|---|---|---|
| Read a variable | 5 | 7 |
| Print a line | 6 | 13 |
| Open a store: a bare host call | 73 | 73 |
| Open, and get a key | 559 | 588 |
| Open, and set a key | 1,750 | 1,831 |
| Open, and increment | 1,879 | 1,776 |
| Call a service | 188 | 245 |
| HTTP request | 182 | 220 |
| HTTPS request | 218 | 272 |

A warm call to `examples/hello`, which uses none, takes 0.5% more CPU than in a build with capabilities, logs and seccomp cut out. That is the median
of seven rounds from −1.3% to +3.2%, with both builds on one core at once, each under `wrk -t1 -c32 -d4`.

## Ordinary apps

```sh
torpor-bench apps guests/target/apps/warmed --services 80 --only orders,receipts
```

The templates' [warmed](../docs/warm-up.md) builds, on one core of a busy machine, without LTO. Ranges are of six runs. [The journal](paged-images.md#beside-the-release-and-workerd) has more apps, the tail and workerd.

| ms | A Hono API | Target | Python with Jinja2 | Target |
|---|---|---|---|---|
| A cold call | 3.6–5.8 | 6 | 11–20 | 5 |
| A second call's CPU, after many other wakes | 3.1–5.3 | Warm + 0.5 | 11–18 | Warm + 0.5 |
| A warm call's CPU | 1.1–1.6, once 5.0 | 2.2 | 1.1–2.0, once 4.6 | 1.4 |

## Shared interpreters

What a further service costs on an [engine that the node already has](../docs/shared-code.md), on one node with 8 cores, over HTTP/1.1.
Each service has its own tenant, digest and answer. Its build differs from those that made the base, except for Python, where it is the second.

```sh
guests/build.sh large
cargo build --release --bins --example bare
cd guests/target/large; bin=../../../target/release; peer="$bin/examples/bare --serve ADDRESS WASM"
$bin/torpor-bench interpreter hono{,-again}.wasm plain{,-again}.wasm --services 500 --rates 100 --warm 3 --peer "$peer"
$bin/torpor-bench interpreter python-p2{,-again}.wasm --services 300 --rates 50 --warm 3 --peer "$peer"
$bin/examples/bare plain.wasm    # cold wakes of the whole component, in microseconds
```

| | Target | JavaScript, two runs | Python |
|---|---|---|---|
| Deploy CPU, against the first upload's compile | 50 times lower | 44 and 49 ms, against 19 and 18 s: met | 85 ms, against 15 s: met |
| Disk, all files | 2 MB and 5 MB | 0.46 MB: met | 3.6 MB: met |
| Cold wake, p50 | | 3.4 and 3.0 ms | 11.7 ms |
| Cold wake, p99, against bare Wasmtime | 4 times lower | 8.4 and 5.8 ms, against 25.6: met in one run | 33.9 ms, against 30.7: **missed** |
| Warm calls a second, against bare Wasmtime | 70% | 14,000 and 14,900, against 24,700 and 25,700: **missed** | 3,100, against 6,000: **missed** |
| Warm calls a second, against `wasmtime serve` | Twice | 20,900, against 3,500: met | 3,400, against 740: met |

Our wakes are whole HTTP calls, and the bare ones have no network. The last row is from six cores of a machine that was busy with builds. Its
peer is `wasmtime serve` 48.0.8 with pooling and a fresh instance per call, which lacks a fix that our 48.0.12 has: much of the ratio is that fix.

For 10,000 JavaScript services on 28 cores, add `--cores 28 --services 10000 --rates 3000,5000 --rounds 2` to the first command. Deploying
them took 76 s and 4.5 GB of disk. Memory is mostly the hosts' code caches, which are bounded at 256 MiB each.

| Cold wakes a second | Refused | p50 | p99 | CPU each | Memory |
|---|---|---|---|---|---|
| 3,000, directly after the deploys | 510 | 4.9 ms | ∞ | 2.9 ms | 5.8 GB |
| 5,000 | 0 | 5.3 ms | 37 ms | 2.6 ms | 6.0 GB |

## From 5 nodes to 100, and back to 20

```sh
torpor-bench generate --services 500 --rate 1000 --seconds 120 --changes 2 >resize.jsonl
torpor-bench replay resize.jsonl --nodes 5 --cores 1 --resize 100,20
```

The aim of no failed call is met: all 121,028 succeeded in each of three runs, and every promise held. Times are p50 / p99 in ms.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Growing, shrinking | 23 s, 14 s | 23 s, 14 s | 21 s, 14 s |
| Warm overhead | 1.3 / 7.1 | 1.5 / 7.7 | 1.5 / 8.0 |
| Keyed overhead | 7.0 / 13 | 7.5 / 14 | 7.9 / 14 |
| The slowest call | 119 | 84 | 42 |
| Acknowledgment of a change | 7.6 / 2,013 | 8.1 / 2,045 | 8.2 / 2,047 |

It takes up to 11 cores, and needs them: on a machine [full of other work](handover.md#on-an-idle-machine-and-on-a-full-one), up to 27% of the calls
failed, and a few answers missed their deadline.

Smaller runs had eight cores to themselves, and shared the disk with that other work. They have 200 services, and `--own-code-every 50`.
Every promise held. A change to a shard that has just moved [waits](handover.md) under 0.4 s in the simulator, under 1.4 s for a hot service, and 2 s if an old replica is silent.

| Nodes | Data | Runs | Success | Warm overhead in ms, p50 / p99 | Keyed |
|---|---|---|---|---|---|
| 5, for 50 s | On disk | 1 | 100% | 1.1 / 6.6 | 6.4 / 15 |
| 5, 20, 8, in 50 s | In memory | 1 | 100% | 1.4 / 5.3 | 4.5 / 9.8 |
| | On disk | 1 | 99.89% | 1.4 / 10 | 7.7 / 34 |
| 5, 50, 12, in 70 s | In memory | 1 | 99.79% | 1.6 / 39 | 5.1 / 94 |
| | On disk | 2 | 98.9%, 99.2% | 2.1 / 178 to ∞ | 9.8 / ∞ |

Every failure was `overloaded`, and most fell in the two seconds in which all the new nodes start on the same cores and disk.

### Splitting a large shard

```sh
torpor-bench generate --services 150000 --size-kb 20 --rate 500 --seconds 50 --changes 0 --active 0.001 >split.jsonl
torpor-bench replay split.jsonl --nodes 1 --cores 3 --resize 2 --own-code-every 5000
```

On those eight cores, a shard of 150,000 services is copied to a second node and split in 6.4 s. All 25,456 calls succeeded. The
overhead was 5.8 ms at p99 for warm calls and 39 ms for keyed ones, and 75 ms at most.

## Restarts and upgrades

```sh
torpor-bench generate --services 300 --rate 2000 --seconds 60 --keyed 0.1 --changes 2 >roll.jsonl
echo '{"at_us":3000000,"op":"fault","action":"roll","nodes":[0,1,2]}' >>roll.jsonl
torpor-bench replay roll.jsonl --nodes 3 --cores 2 --own-code-every 10
```

The nodes and the load tool had 8 cores of a machine whose other cores and disk were busy. The restarts used HTTP/1.1.
Each stop took 7.2 to 7.3 s, of which 5 s are its notice.

| Every node in turn | Failed calls | Warm p99, and the most | Slowest change | From start to ready |
|---|---|---|---|---|
| Restart of 3 | 0 of 121,880 | 8 ms, 36 ms | 0.90 s | 0.3 s |
| Restart of 5 | 0 of 121,880 | 14 ms, 91 ms | 0.95 s | 0.3 to 0.5 s |
| Change of engine on 3 | 0 of 56,203 | 10 ms, 87 ms | 0.84 s | 52 s for the first, and 4 s for each other |

The change of engine had `--services 3000 --rate 500 --seconds 110 --keyed 0.1 --changes 1 --dormant-calls 0.3`, and
`--cores 4 --own-code-every 2 --protocol http2`. Each node's file got `cpu_baseline = "x86-64-v3"` once the replay had begun.
No call waited for code, and the slowest of 2,977 wakes took 77 ms. The first node made 1,551 compiles. The others made 3
between them, for deploys that came meanwhile.

Then, with no load and on busy cores:

| Step | Result |
|---|---|
| Going back before a collection | 6 compiles, and 1.2 to 2.4 s from start to ready |
| A collection | Each node's code shrank from 521 to 262 MiB |
| Changing all three nodes at once | 2,095 compiles between them, a third more than one node needs |

So a shard's first node takes about 0.17 s of a compiler for each component with code of its own. By that rate, and not
measured, 2 million services on 400 machines of 32 cores take a little over 2 minutes for each set of replicas if none shares
code. Three such machines would take 3 hours, or 4 minutes where one service in 40 has its own code.

## A one-hour soak

```sh
torpor-bench generate --seed 185342 --services 200 --rate 500 --seconds 3600 --keyed 0.2 --changes 3 --deletes 0.3 \
  --dormant-calls 0.01 --active 0.025 --faults 3 > t.jsonl
torpor-bench replay t.jsonl --nodes 5 --cores 1 --own-code-every 4 --watch 1m --retention 2m --protocol http2
```

**Memory, descriptors and threads level off, and disk grows only about as the catalog does.** The trace has 1.9 million calls, 12,402 changes, 3,138
deletes, and 455 kills, freezes and cuts among three of the five nodes. Its seed was chosen so that a busy service has 1.3 MB of its own code.
The build is `cbd400d`, on six cores of a machine that was busy with other work. Every promise held, and 97.3% of the calls were good, counting those
sent to a node that had a fault. The figures are for the two nodes without faults.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Memory, MiB | 356, 364 | 364, 369 | 390, 360 | 358, 364 | 357, 354 | 357, 370 |
| Descriptors | 220, 220 | 227, 229 | 227, 226 | 221, 221 | 216, 215 | 222, 222 |
| Disk in the ten minutes before, least and most, MiB | | 300–480 | 358–506 | 353–574 | 373–535 | 399–580 |

Memory is anonymous and shared pages that are mapped. Disk rises by about 37 MiB a minute between [rounds of collection](../docs/code.md#collection), which come every
3 to 4 minutes. The trace also adds 20 services a minute for good, so the components that must be kept grow from 167 MB at minute 10 to 237 at minute 50.
An earlier run of an hour (`6dd07d6`) ended at 532 and 624 MiB.

## Real machines

These are two-core virtual machines with 8 GiB, in three zones, with one node on each. Their traffic passes through a tunnel that uses their
own cores, and their speeds differ by up to two times. [Many load tools](../docs/load-tool.md#many-load-tools) on further machines send HTTP/2, with a
tenth of the calls keyed. A component has 72 KB at the median. Unless stated, each service has its own code and none is JavaScript or Python. Each figure is from one run.

### 60 machines

```sh
# On each of 8 machines, with its own N:
torpor-bench generate --prefix cNt --seed N --services 15000 --rate 5625 --seconds 15 --keyed 0.1 --active 0.1 --changes 0 >trace.jsonl
torpor-bench replay trace.jsonl --cluster cluster.json --protocol http2 --own-code-every 40 --allowance-ms 50 --hold --timeline N.json
```

That is the target's 750 calls a second for each node, over 120,000 services of 90 KB. The last column is of 8 s at twice that rate. CPU and segments are those of Torpor's own processes.
Only the runs marked *cold* began directly after a restart with a cold page cache.

| | Success, % | Wake overhead in ms, p50 / p99 | µs of CPU a call | TCP segments a call | Success at 1,500, % |
|---|---|---|---|---|---|
| The [floor](../docs/load-tool.md#the-floor), with one hop | 100 | 4.8 / 31 | 106 | 8.2 | 100 |
| Release `14d1862`, cold | 97.9 | 38 / ∞ | 1,007 | 16.0 | 73.1 |
| `d3577051`, cold | 99.92 | 11 / 95 | 772 | 13.0 | 94.2 |
| The same with `--by-map` | 100 | 7.1 / 53 | 714 | 9.6 | 99.2 |
| And with `trust_clock` | 100 | 4.0 / 30 | 680 | 7.4 | 99.8 |
| A later build that [refuses less](stalls.md#a-line-that-drains-does-not-stand), in two runs | 99.998; 99.98 | 13 / 93; 15 / 170 | 803; 800 | 12.8; 12.9 | 97.9 |

The target of 99.99% is met in one run of two. Those for the wake's p99, the CPU and the doubled rate are missed.

`d3577051` also ran for 170 s from cold, through random entries. Nothing was lost, and no answer was wrong.

| During | Success, % |
|---|---|
| The steady rate | 99.95 |
| A storm of 7,520 services with their own code | 99.88 |
| One service with 15% of all calls, rolled out twice | 99.99 |
| Rollouts with one node frozen for 15 s, at the other entries | 99.86 |
| Three times the rate, for 10 s | 71, which is 1,640 a second for each node |
| The first and the second second after that | 97.1 and 100 |
| 29 machines without power for 10 s, with calls still sent to all | 39 |
| The 2 s after they are up | 99.83 |

At three times the rate, answers come late: 835 in that run, or 0.06% of the overload's calls.

### 400 machines at the target's rate

```sh
# On each of 50 machines, with its own N. The trace's times were then stretched to make each rate.
torpor-bench generate --prefix cNt --seed N --services 40000 --rate 6000 --seconds 36 --keyed 0.1 --active 0.1 --changes 0 >trace.jsonl
torpor-bench replay trace.jsonl --cluster cluster.json --protocol http2 --allowance-ms 50 --hold --timeline N.json --floor \
  --own-code-every 40 --language echo-js.wasm:110 --language echo-py.wasm:550
```

That is 40,000 tenants and 2 million services on `b656cc0c`. One in 40 has its own code, 0.5% are JavaScript and 0.1% Python. With both interpreters already on each node, they
were deployed in 158 s. The run through random entries began after a restart with a cold page cache.

| Calls a second | Success, % | Wake overhead in ms, p50 / p99 | µs of CPU a call | TCP segments a call |
|---|---|---|---|---|
| The floor with one hop, 300,000 † | 100 | 4.6 / 32 | 101 | 7.9 |
| Random entries, 150,000 | 99.997 | 6.1 / 48 | 1,039 | 12.8 |
| 225,000 | 99.70 | 7.9 / 210 | 872 | 12.1 |
| 300,000 | 99.57 | 13 / 190 | 784 | 12.0 |
| By the map, 300,000 | 99.990 | 7.5 / 57 | 749 | 8.3 |
| 400,000 | 99.88 | 9.9 / 99 | 659 | 7.8 |
| 500,000 | 99.49 | 20 / 230 | 583 | 7.7 |
| 600,000 | 97.0 | 38 / ∞ | 508 | 7.1 |
| 750,000 | 85 | 70 / ∞ | 408 | 6.3 |
| 900,000 | 51 | 220 / ∞ | 310 | 7.6 |

† Without one load tool, which alone got late answers from the floor. With it, 99.25% succeed and the p99 is 500 ms.

The targets of 99.99% through random entries, of a p99 of 51 ms, and of 99.9% at 600,000 by the map are missed.

`d8916cb8` then met faults at 300,000 calls a second through random entries. It had 200,000 Rust services and no cold restart, and the load tools also probed each node 200 times a second.

| During | Success, % | At the entries that were well |
|---|---|---|
| The steady rate | 99.47 | 99.60 |
| A storm of 5,000 services with their own code | 99.33 | 99.60 |
| One service with 15% of all calls, rolled out twice | 99.67 | 99.81 |
| Rollouts with one node frozen for 15 s | 99.33 | 99.74 |
| Three times the rate, for 10 s | 31 | |
| The first, the second and the next three seconds after that | 74; 97.2; 99.4 | |
| 199 machines without power for 10 s, with calls still sent to all | 34 | |
| From 5 s after their start | 99.47 | 99.68 |

Nothing was lost, and no answer was wrong. The target of 99.9% is missed in each phase, and 59,152 answers were late, or 0.11% of all.

### 400 machines, each service with its own code

```sh
# On each of 32 machines, with its own N:
torpor-bench generate --prefix cNt --seed N --size-kb 72 --services 62500 --tenants 1250 --rate 1250 --seconds 130 \
  --changes 1 --keyed 0.1 --active 0.02 --storm 1563 --storm-at 25 >trace.jsonl
torpor-bench replay trace.jsonl --cluster cluster.json --protocol http2 --outside-faults --hold --timeline N.json
```

That is 40,000 tenants and 2 million services, which took 25 minutes to compile and deploy. All nodes then restarted with a cold page cache,
and were ready in 6 s. They got 5.4 million calls and 5,071 changes. Afterwards the audit read every acknowledged generation and called every
service. Promises 1 and 2 held. Deadlines were not judged.

| At 40,000 calls a second | Success | Wake overhead in ms, p50 / p99 | Warm | Keyed |
|---|---|---|---|---|
| The first 3 s, with new connections | 99.73% | 17 / 210 | 9.7 / 170 | 33 / 290 |
| Steady, seconds 10 to 24 | 99.98% | 8.9 / 41 | 6.7 / 38 | 23 / 77 |
| The 4 s around a storm of 50,000 in 1 s | 99.6% | 23 / 300 | 7.6 / 180 | 29 / 390 |
| One node frozen for 15 s, during rollouts | 99.79%; that node gets 0.25% of the calls | 8.7 / 44 | 6.6 / 39 | 23 / 78 |
| 199 machines without power, for 15 s | 46%, with calls still sent to all | ∞ | ∞ | ∞ |
| 5 to 10 s after they start again | 99.3% | 8.8 / 180 | 6.9 / 230 | 24 / ∞ |
| 10 to 15 s after | 99.98% | 8.7 / 37 | 6.8 / 33 | 24 / 77 |

| Target | Result |
|---|---|
| Wake p99 within the network's own, plus 3 ms | **Missed**: 41 ms against 28. A TCP handshake under that load took 14.8 ms at p99 from a client, and 10.3 ms between nodes. |
| 256 bytes of memory for a dormant service | **Missed** at 5,000 services a node: 3.8 KB. A node has 95 MiB when empty, 219 after the import, 113 after a restart and 174 under load. |

A service takes 693 KiB of disk for its five replicas. An idle node uses 3 to 5% of a core, and has 2,450 descriptors.

## A thousand nodes (simulated)

```sh
cargo run --release -p torpor-sim --example fleet -- 1000
```

The real core and store run on a simulated network and disk. The catalog is 10 × nodes² dormant services, which share one
component and are written into the stores beforehand. The nodes idle, and then five join and one drains under 1,000 calls, all
of which succeeded. At 1,000 nodes five are removed first, to make room. That run took 27 minutes of CPU and 21 GB, in a test
build, and 12 minutes on a machine that was busy with other work. Most of the CPU goes to writing the catalog, on all cores.

| | 30 nodes, 9,000 services | 1,000 nodes, 10 million services |
|---|---|---|
| Heap of a node's core, and of its store | 0.2 and 0.6 MiB | 0.8 and 8.9 MiB |
| The same for the root's leader | 0.2 and 0.5 MiB | 0.8 and 10.9 MiB |
| Idle envelopes per second: median node, root's leader | 247, 295 | 248, 386 |
| Idle kB per second: median node, root's leader | 20, 25 | 22, 32 |
| kB per second while members change: median, root's leader, busiest | 97, 155, 229 | 281, 2,579, 4,360 |
| Simulated time until placement is at rest | 5.8 s | 7.4 s |

The server's sockets are not simulated. It keeps at least one to each other member, so those do grow with the cluster.

## The console

```sh
torpor-bench scale --services 200000 --services-per-tenant 5 --own-code-every 5000 --data big
torpor up --data big/cluster &
node crates/server/console/tests/timing.js big/cluster/cluster.json t0 s0
```

Three nodes hold 200,000 services of 40,000 tenants, which is as many tenants as the catalog of 2 million has. Their data is in
memory, and they replay 1,500 calls a second. Nodes of the development profile, load and Chromium share 8 cores of an AMD EPYC
VM. A time runs from the change of address to the first frame with everything loaded, over 21 visits.
[What each page grows with](../docs/console.md#at-scale) does not include the number of services.

| Page | Overview | Nodes | Shards | Tenants | A tenant with 709 services | A service |
|---|---|---|---|---|---|---|
| Median / worst, ms | 27 / 51 | 26 / 42 | 24 / 30 | 35 / 50 | 30 / 45 | 28 / 43 |

Those times are from before shards kept their tenants in the order of names. A request for 100 of 40,000 tenants, on three nodes of the
development profile, now takes 1.8 ms (p99 4.0 ms).

## Backup and restore

```sh
torpor-bench generate --services 100000 --size-kb 72 --seconds 2 >fill.jsonl
torpor-bench replay fill.jsonl --cluster .torpor/cluster.json --no-restart --own-code-every 40
torpor cluster backup saved && torpor cluster restore saved --data new --port 0
```

Three nodes with `--cores 2` and the command shared eight cores, and one disk that other work was using. The page cache was
warm. Ranges are of three runs, and the other figures of one.

| Services | 1,000 | 100,000 |
|---|---|---|
| Rows, and the backup's size | 6,309; 20 MiB | 635,000; 450 MiB |
| First backup, s | 0.22 to 0.25 | 7.5 to 8.1 |
| Again, with no new code, s | 0.06 to 0.07 | 2.4 to 3.0 |
| Peak memory of the backup, MiB | 41 | 44 |
| `restore --check`, s | 0.02 | 0.7 |
| Restore to three nodes, s | 0.19 to 0.26 | 4.3 to 5.4 |
| Then `torpor up` until all are ready, s | 0.7 | 1.2 |
| `recover --confirm` with two nodes of three dead, s | | 10.8 |

With full backups of the larger catalog running back to back, 2,000 calls a second for 15 s all succeeded. Their warm overhead
had a p99 of 6.6 and 7.9 ms in two runs, against 6.9 and 7.1 ms without. Larger catalogs, and a network between the command
and the nodes, were not measured.

## A large catalog

```sh
torpor-bench scale
```

One run of 11 minutes, with three nodes on one 32-core AMD EPYC machine with 125 GiB. Every service has its own digest. At
the last size there are 40,000 tenants, and 50,000 services have their own code. The others differ from one template in their
data. Each component is 72 KB. Counts are for the three nodes together, and times are medians of requests sent one at a time.

| Services | 1,000 | 10,000 | 200,000 | 2,000,000 |
|---|---|---|---|---|
| Imports a second, template | 2,364 | 5,748 | 7,425 | 8,347 |
| Imports a second, own code | 35 | 113 | 133 | 151 |
| Processes, threads, sockets, cells | 66, 519, 474, 7,680 | the same | the same | the same |
| The machine's unreclaimable kernel memory, MiB | 151 | 137 | 152 | 167 |
| Disk, MiB | 17 | 132 | 2,267 | 21,636 |
| Wake, template, p50 / p99 ms | 0.9 / 7.1 | 1.1 / 6.8 | 1.1 / 7.0 | 0.8 / 5.2 |
| Wake, own code, p50 / p99 ms | 1.9 / 2.3 | 2.2 / 4.2 | 1.8 / 3.9 | 1.3 / 3.6 |
| Upload of a template, ms | 4.7 | 5.3 | 4.9 | 3.6 |
| Deploy, rollout, rollback, ms | 3.6, 2.9, 3.6 | 4.1, 3.2, 4.2 | 3.7, 3.0, 3.7 | 2.7, 2.1, 2.6 |
| List, ms | 1.4 | 1.8 | 1.6 | 1.3 |

Memory, idle CPU and restarts are from a later run with `--own-code-every 400`, on 24 cores that builds and tests kept busy. It imported
3,145 services a second.

| Services | 1,000 | 10,000 | 200,000 | 2,000,000 |
|---|---|---|---|---|
| Memory as the import ends, MiB | 420 | 675 | 848 | 1,033 |
| 20 s later | 290 | 393 | 536 | 629 |
| After a restart | 161 | 183 | 211 | 257 |
| Idle CPU just after a restart, % of a core | 9 | 11 | 26 | 40 |
| Once settled | 10 | 10 | 10 | 9 |
| Cold restart of one node until ready, median / longest of seven, ms | 327 / 424 | 364 / 451 | 359 / 382 | 432 / 448 |
| The same for all nodes | 510 / 583 | 659 / 840 | 599 / 653 | 562 / 567 |

| Target | Result |
|---|---|
| 5,000 imports a second without a compile | Met |
| At most 256 bytes of memory for a dormant service | Met with 178 from 20 s after the import, and with 51 after a restart. Missed as the import ends, with 322. The page cache is not counted. |
| Times at 2 million within 1.5 times those at 10,000 | Met |
| Idle CPU does not grow | Met, once a node has checked its store and the import's receipts have expired |

## The manual before 0.6.0

The rest of this file was the manual's page until 0.6.0 was measured. Its *parts* are those of `scripts/figures` at `d3b0bae6`.

### Method, before 0.6.0

```sh
cargo build --release
scripts/figures target/release/torpor wake warm five    # each section names its part
```

The script has [the load tool's](../docs/load-tool.md) command for each part. Every answer is checked.

- **The machine** is an otherwise idle virtual one, with 32 AMD EPYC cores, 128 GiB and Linux 6.18. All nodes and the load tool share it.
  Its host has other guests, so compare figures only within a table.
- **The builds** are plain release builds with the default settings. The archive's [trained build](trained-build.md) takes a sixth to a quarter less CPU.
  *Before* is 0.3.0, build `14d1862`. *Now* is a build of 0.4.0, from `d3011479` to `6a443b32`. The tables of overload and of noisy tenants are of 0.5.0, whose fixes [cost a plain call a few percent](cost-of-fixes.md).
- **Runs** alternate between the builds. A cell with several numbers has one for each run.
- **Overhead** is the time from a call's scheduled send to its last byte, less the work asked of the guest. It is infinite (∞) for a call that is refused or late.
- **CPU** is that of all Torpor's processes.

### Wakes at peak, before 0.6.0

Part `wake`: one node on 22 cores wakes 5,000 small Rust services in 4 s from a cold page cache, beside warm traffic. One in 40 has its own code. Every wake succeeded.

| | Before | `ced1df6c` |
|---|---|---|
| Warm capacity, thousands of calls a second | 108, 103, 100 | 114, 114, 114 |
| Wake overhead at 70% of that: p50, ms | 4.7, 3.7, 4.5 | 1.1, 1.0, 1.5 |
| p99 | 9.4, 8.1, 9.9 | 2.2, 2.2, 10.9 |
| p99.9 | 13, 14, 14 | 3.7, 7.5, 18 |
| p99 at 35% | 4.7, 4.9, 5.3 | 2.4, 3.1, 2.9 |
| p99 at 1% | 2.7, 2.9, 3.0 | 2.6, 3.1, 3.8 |

The machine's host was busiest during the last pair. The capacity is a lower bound: its search offers 114,000 calls a second, and next 171,000.

### Warm calls, before 0.6.0

Part `warm`: thousands of calls a second to `examples/hello` on one node, over HTTP/1.1. Each server has its best setting and number of clients.
Set `WASMTIME` to the peer's program, here 48.0.8.

| Cores | Before | `ced1df6c` | `wasmtime serve` | The same, reusing an instance |
|---|---|---|---|---|
| 2 | 21, 18, 20 | 30, 28, 28 | 14.3, 14.7, 14.5 | 49, 44, 38 |
| 8 | 100, 82, 80 | 96, 90, 95 | 55, 58, 58 | 164, 153, 152 |
| 16 | 127, 103, 108 | 159, 172, 171 | 109, 103, 107 | 259, 248, 242 |

The peer's columns are from earlier runs on another such machine, where the release's medians were 6% to 12% higher.

Torpor always gives a call a fresh instance. That call takes 52 to 87 µs of CPU, against 75 to 116 before and 135 to 153 in `wasmtime serve`.
On a busy node of 12 cores or more, [one thread](core-lock.md#a-keeper-that-only-takes-turns) spins between the core's turns.

### Mixed traffic, before 0.6.0

Part `five`: five nodes start cold, and take 10,000 calls a second to 2,000 small Rust services, a tenth with keys. Every call succeeded.

| | Before | `ced1df6c` |
|---|---|---|
| Wake overhead, p99 in ms | 20, 20, 18 | 13, 15, 13 |
| Warm overhead, p99 | 9.2, 13.0, 10.0 | 5.9, 5.7, 5.7 |
| Overhead with a key, p50 | 6.8, 8.7, 7.5 | 3.8, 3.6, 3.6 |
| µs of CPU a call | 1,012, 1,073, 1,052 | 866, 832, 829 |

A call costs [far more at a low rate](cold-calls.md) than in a full node. Part `sparse` gives one two-core node 750 calls a second from cold, with no keys.
Each took 494, 525 and 494 µs, against 563, 550 and 574 before.

### Keys and writes, before 0.6.0

Here *Now* is `f8f066bc`, and neither build has LTO. Part `keyed`: five nodes take calls that each have a new `Idempotency-Key`.
The capacity is the last step of 12,500 a second at which 99.9% succeed.

| | Before | Now |
|---|---|---|
| Capacity, thousands of calls a second | 25, 25, 25 | 37.5, 50, 37.5 |
| The same with half for one service | 25, 25, 25 | 50, 25, 50 |
| 25,000 a second: overhead, p50 in ms | 32, 34, 35 | 11, 12, 12 |
| µs of CPU a call | 850, 850, 852 | 723, 723, 721 |
| 37,500 a second: success, % | 84, 84, 83 | 100, 99.98, 99.97 |
| 50,000 a second | | 99.63, 99.99, 99.27 |
| p99 in the second after a leader is killed at 70% of the capacity, ms | 713, ∞, ∞ | 131, 167, 116 |
| The same at full capacity | ∞, ∞, ∞ | 106, ∞, 179 |

One run stored ten million keys. It ended with 5% fewer good calls a second than it had with 885,000, and had up to 25% fewer on the way.

Part `writes`: five nodes run a guest that has a key-value store. At 375 calls a second, each call pays for a whole commit. Cells are the medians of three runs, with the range of the CPU.

| A call with | Before: ms of CPU | TCP segments | p50, ms | Now: ms of CPU | TCP segments | p50, ms |
|---|---|---|---|---|---|---|
| **375 a second:** nothing stored | 1.2 (1.0–1.3) | 7 | 0.9 | 1.3 (1.3–1.6) | 10 | 1.1 |
| A key | 5.6 (5.5–5.6) | 39 | 5.7 | 3.1 (3.1–3.2) | 25 | 2.7 |
| A key-value write | 5.7 (5.6–5.8) | 53 | 4.1 | 3.2 (3.1–3.4) | 22 | 3.0 |
| Both | 9.5 (9.3–9.6) | 83 | 9.7 | 5.9 (5.8–6.6) | 48 | 6.7 |
| A key that is replayed | 3.2 (3.2–3.3) | 25 | 2.5 | 1.0 (1.0–1.2) | 11 | 0.9 |
| **10,000 a second:** nothing stored | 0.41 (0.41–0.41) | 2.4 | 1.0 | 0.46 (0.45–0.47) | 4.4 | 1.3 |
| A key | 1.58 (1.56–1.58) | 12 | 10.3 | 1.12 (1.09–1.12) | 11 | 4.8 |
| A key-value write | 1.99 (1.99–2.01) | 18 | 6.3 | 1.29 (1.27–1.32) | 11 | 5.7 |
| Both | 2.09 (2.09–2.10) | 17 | 21.7 | 1.49 (1.47–1.51) | 10 | 22.4 |
| A key that is replayed | 1.04 (1.04–1.05) | 11 | 4.1 | 0.38 (0.37–0.40) | 5.5 | 1.1 |

### Ordinary apps, before 0.6.0

Part `apps`, after `guests/apps/build.sh target/release/torpor`: the templates' [warmed](../docs/warm-up.md) builds, with `560b4dff` on one core. Set `WORKERD` for that peer, which reuses its isolates.

| ms | A cold call | A second call's CPU | A warm call's CPU | Disk, MB |
|---|---|---|---|---|
| A Hono API | 3.0, 3.4, 3.6 | 2.7, 3.0, 3.2 | 1.5, 1.7, 1.5 | 0.82 |
| The same on workerd | 24, 25, 25 | 0.9, 0.9, 0.9 | 0.38, 0.41, 0.39 | |
| Python with Jinja2 | 10.7, 11.5, 10.1 | 9.5, 8.6, 8.2 | 1.3, 1.3, 1.3 | 6.6 |
| Rust with axum | 1.7, 3.2, 2.1 | 0.56, 0.47, 0.57 | 0.26, 0.25, 0.26 | 0.76 |

Those services wake one after another on one host. With an earlier build on 28 cores, the first wakes after a restart were slower: 10 to 11 ms for the API, 15 to 17 for Python and 3 for Rust.

### A mix of languages, before 0.6.0

These figures are from a window of 3 s that began cold, which overstates what a call costs later. Part `mix` now plays [loads that run until they are steady](../docs/app-loads.md).
The command here needs the load tool of 0.5.0:

```sh
torpor-bench apps --services 2000 --cores 28 --warm-ms 400 --rates 1000,2000,4000
```

One node has [eight apps](../docs/load-tool.md#ordinary-apps): 70% JavaScript, 20% Python and 10% Rust. Calls go to all their routes.

| | Three runs |
|---|---|
| Calls a second, by Zipf's law over all services | 3,089, 3,411, 3,362 |
| ms of CPU a call | 8.6, 8.0, 8.0 |
| 1,000 cold wakes a second: p99 in ms, with none refused | 112, 71, 114 |
| 2,000 a second: refused | 2%, 6%, 6% |
| 4,000 a second, in two runs: refused | 34%, 42% |

So a core answers about 120 such calls a second. By that rate, 300,000 would fill 2,500 to 2,700 cores.

### Wake storms, before 0.6.0

Part `storm`: three nodes restart cold, and wake 50,000 services that each have their own 74 KB of Rust. Warm services get 5,000 calls a second meanwhile.

| All are called within | Wakes that succeed, % | Their p99, ms | Warm calls that succeed, % | Their p99, ms |
|---|---|---|---|---|
| 2 s | 100 | 12, 8, 10 | 100 | 6.0, 5.4, 5.8 |
| 1 s | 93, 89, 90 | ∞ | 99.6, 99.4, 99.3 | 83, 72, 86 |
| A third of a second | 35, 36, 35 | ∞ | 98, 93, 87 | ∞ |

All other wakes were refused.

### Large components and bodies, before 0.6.0

Part `large` times the first call after a cold restart. Each component is half code and half data, which [a wake loads whole](../docs/code.md#what-a-wake-loads).

| | 8 MB | 20 MB | 40 MB |
|---|---|---|---|
| ms | 11, 11, 11 | 16, 21, 22 | 42, 29, 37 |

Part `echo` has one node on two cores send back bodies of 1 MiB.

| Calls a second | Before | `ced1df6c` |
|---|---|---|
| 2 clients | 297, 436, 301 | 322, 384, 259 |
| 16 clients | 386, 426, 399 | 488, 545, 344 |
| 64 clients, with the [delayed refusals](large-refusals.md) of `560b4dff` | 308, 335, 310 | 376, 362, 388 |

The journal has the figures for [streams](#streams-and-waiting-calls), [static files](static-files.md#measurements) and [capabilities](#capabilities).

### A large catalog, before 0.6.0

Part `dormant` grows three nodes from 1,000 services to 100,000. Figures are for all three together, on a busy machine.

| | Before | Now |
|---|---|---|
| Bytes of memory for a further service, after a restart | 429, 393, 409 | 177, 192, 180, 211 |
| The same 20 s after the import | 1,798, 1,868, 1,787 | 1,640, 1,544, 1,633, 1,410 |
| MiB of disk in all | 560, 557, 554 | 566 |

An [earlier build](#a-large-catalog) held 2 million services on three nodes in 257 MiB after a restart. It imported 8,300 a second from a template, and 150 with their own code.

### Overload, before 0.6.0

```sh
o="torpor-bench scenario overload --own-code-every 50"
$o --times 3,10 --nodes 1                     # on two cores
$o --times 3,10 --nodes 5 --services 25000    # on five
$o --times 3 --nodes 40 --services 10000      # on sixteen
```

The nodes are offered a multiple of their capacity for 5 s, and then half of it. Deadlines are 1 s. Each figure is the worst of three runs or more, of `51cc5461` or, with 40 nodes, `5533948c` and `a76bed10`.
Most runs shared the machine and its disk with another, on other cores.

| Nodes | Guest, and its capacity a second | Times | Successes in the worst second, % of the best | Refusals' p99, ms | Late answers | Normal after, s |
|---|---|---|---|---|---|---|
| 1 | 1 ms: 1,460 to 1,480 | 3 | 92 | 82 | 0 | 4 or more |
| | | 10 | 89 | 41 | 0 | 3.5 |
| | 1 ms with keys: 1,180 to 1,200 | 3 | 93 | 86 | 0 | 3.75 |
| | | 10 | 93 | 58 | 0 | 0.5 |
| | Trivial: 21,400 to 34,900 | 3 | 48 | 68 | 0 | 1.25 |
| | | 10 | 19 | 123 | 0 | 3.25 |
| | Trivial with keys: 13,300 to 19,000 | 3 | 59 | 74 | 0 | 0.5 |
| | | 10 | 11 | 285 | 0 | 2 |
| 5 | 1 ms: 2,890 to 2,990 | 3 | 90 | 85 | 0 | 0.25 |
| | | 10 | 87 | 109 | 0 | 0.25 |
| | 1 ms with keys: 1,820 to 2,010 | 3 | 86 | 260 | 0 | 0.25 |
| | | 10 | 75 | 227 | 0 | 0.25 |
| | Trivial: 47,200 to 57,900 | 3 | 75 | 43 | 0 | 4 or more |
| | | 10 | 22 | 1,039 | 31,712, or 1.3% | 4 or more |
| | Trivial with keys: 14,300 to 18,800 | 3 | 53 | 269 | 0 | 0.5 |
| | | 10 | 37 | 419 | 0 | 0.5 |
| 40 | 1 ms: 6,510 to 6,890 | 3 | 70 | 527 | 0 | 0.25 |
| | 1 ms with keys: 4,630 to 5,020 | 3 | 40 | 2,441 | 14,067, or 20% | 3 |
| | Trivial: 49,100 to 61,900 | 3 | 59 | 598 | 0 | 1 |
| | Trivial with keys: 17,700 to 18,300 | 3 | 57 | 2,133 | 28,303, or 10% | 1.25 |

No second passed without successes. Five nodes answered late in one run, and in none of three more at 550,000 calls a second. Forty [did so with keys](bugs/late-on-shared-cores.md) in every run, from about 1.3 times their capacity. Sixteen on the same cores did not, with guests of 1 ms.
Service is *normal* after the last quarter of a second with failures, or with a p99 over twice the earlier one plus 5 ms. So one slow moment makes that figure large.

#### Beside a noisy tenant, before 0.6.0

```sh
torpor-bench scenario noisy --services 3000 --own-code-every 50 --node-cores 6 --memory 2GiB
```

Three nodes of `5533948c`, or for `firings` of `a76bed10`, share six cores, while the 40 nodes above run on others. Beside each [noise](../docs/load-tool.md#noises), bystanders make 1,200 calls, 240 calls with keys and 200 deploys.
All succeeded in three runs. The figures are the worst run's p99s in ms.

| Beside | Calls | With keys | Deploys |
|---|---|---|---|
| `nobody` | 2.4 | 4.8 | 8.8 |
| `spinners`, `crawler`, `swarm` | 6.2 | 7.3 | 7.5 |
| `flood`, `uploads`, `handshakes` | 6.7 | 12 | 12 |
| `large-wakes`, `deploys` | 7.9 | 15 | 20 |
| `hogs`, `sleepers` | 16 | 20 | 13 |
| `all` | 10 | 22 | 25 |
| `connections` | 28 | 40 | 23 |
| `firings` | 11 | 38 | 55 |
| `answers` | 98 | 105 | 125 |

#### Stalls, before 0.6.0

`torpor-bench scenario stalls --loads busy,trivial` offers three nodes on six cores half of their capacity, and stops one for 200 ms about once a second. No call failed in any other way.

| Guest | Build | Calls in a run | Refused |
|---|---|---|---|
| 1 ms | `ced1df6c` | 22,000 to 24,000 | 2, 0, 1 |
| Trivial | `ced1df6c` | 261,000 to 331,000 | 1,657; 270; 920 |
| Trivial | `c666a456` | 243,000 to 301,000 | 0; 134; 4,184 |

### A sick node, before 0.6.0

`torpor-bench scenario sick-node --nodes 5` sends 2,000 calls a second to five nodes on a quiet machine, while one leader is [sick](../docs/sick-nodes.md).
The table has three runs of `c67c7271`, and counts calls at the other nodes from 3 s after the fault began. All of those succeeded.

| One leader has | p99, ms |
|---|---|
| No fault | 4.9; 6.0; 5.6 |
| Syncs of 30 ms | 5.0; 5.6; 5.6 |
| Syncs of 100 ms | 5.0; 4.5; 5.0 |
| 10% of its packets lost | 5.1; 4.7; 4.3 |
| 30% lost | 5.5; 5.4; 4.6 |
| A third of its CPU | 6.1; 6.6; 5.8 |
| One broken link | 5.1; 5.5; 5.2 |

With the sick node's own calls and the first seconds, 3% to 4% failed when 30% of its packets were lost, and none in the other cases.

### WebSockets, before 0.6.0

Three runs of `c67c7271` on a quiet machine, by [`torpor-bench sockets`](../docs/load-tool.md). Pushpin is Debian's, on the same four cores and in front of the same guest. Its figures count only its own CPU.

| | Torpor | Pushpin |
|---|---|---|
| Echoes a second for each core | 14,700; 13,500; 19,200 | 803; 790; 913 |
| Deliveries a second for each core | 70,000; 75,000; 83,000 | 9,100; 9,200; 10,700 |

Three nodes on 20 cores were offered a million deliveries a second. They made 988,000 to 991,000, with a p99 of 44, 26 and 28 ms.

### 40 nodes, before 0.6.0

Forty nodes on one machine start cold, and take 4,000 calls a second to 4,000 services for 15 s, a tenth with keys. Ranges are of three runs without LTO.

| | Before | `dae2c48c` |
|---|---|---|
| TCP segments a call | 25.7–25.8 | 15.0 |
| µs of CPU a call | 2,720–2,755 | 1,744–1,848 |
| Overhead with a key, p50 in ms | 8.9–9.6 | 4.5–4.9 |
| Wake overhead, p99 in ms | 257–286 | 228–394 |

### 400 machines, before 0.6.0

These are two-core virtual machines with 8 GiB, in three zones, with one node on each. Their traffic passes through a tunnel that uses their own cores, and
their speeds differ by up to a factor of two. [Many load tools](../docs/load-tool.md#many-load-tools) on further machines send HTTP/2, with a tenth of the calls keyed.
Each figure is from [one run](real-machines.md#the-whole-load-with-one-gate) of `f8f066bc`. A late answer counts as a failure.

```sh
# On each of 50 machines, with its own N. The trace was then stretched to make each rate, and the storm and rollouts were added.
torpor-bench generate --prefix cNt --seed N --services 40000 --rate 6000 --seconds 215 --keyed 0.1 --active 0.1 --changes 0 >trace.jsonl
torpor-bench replay trace.jsonl --cluster cluster.json --protocol http2 --allowance-ms 50 --hold --timeline N.json --outside-faults \
  --own-code-every 40 --language echo-js.wasm:110 --language echo-py.wasm:550
```

That is 40,000 tenants and 2 million services. One in 40 has its own code, 0.5% are JavaScript and 0.1% Python. With both interpreters already on each node, they
were deployed in 172 s. One upload had no answer in 120 s, and its load tool gave up. After a restart with a cold page cache, the other 49 sent 299,000 calls a second to random
entries, and probed each node 200 times a second.

| During | Success, % | Not counting failures at [unwell entries](../docs/load-tool.md#deadlines) | Wake overhead in ms, p50 / p99 |
|---|---|---|---|
| The steady rate | 99.83 | 99.83 | 24 / 250 |
| The 2 s of a storm of 49,000 services with their own code | 97.2 | 97.2 | 110 / ∞ |
| One service with 15% of all calls, rolled out twice | 99.43 | 99.77 | 18 / 330 |
| Rollouts with one node frozen for 15 s | 99.59 | 99.92 | 22 / 370 |
| Three times the rate, for 10 s | 28 | | |
| The first, the second and the next three seconds after that | 89; 99.0; 99.7 | | |
| 199 machines without power for 10 s, with calls still sent to all | 36 | | |
| 5 to 10 s after their start | 98.6 | 99.68 | 35 / ∞ |
| The next 48 s | 99.82 | 99.89 | 19 to 23 / 200 to 260 |

Nothing was lost, and no answer was wrong. Entries that were well answered 5,095 of the 65 million calls late. At the steady rate, a call took 821 µs of CPU and 12.6 TCP segments.

The same machines then ran [the floor](../docs/load-tool.md#the-floor), and calls `--by-map` with `--services 8000 --active 0.5` and no probes:

| Calls a second | Success, % | Wake overhead in ms, p50 / p99 | µs of CPU a call | TCP segments a call |
|---|---|---|---|---|
| The floor with one hop, 308,000 | 100 | 5.2 / 50 | 100 | 7.6 |
| The floor with no hop, 308,000 | 99.93 | 2.7 / 66 | 46 | 3.0 |
| 614,000 | 99.90 | 6.4 / 430 | 37 | 3.0 |
| By the map, 308,000 | 99.93 | 7.3 / 86 | 728 | 8.0 |
| 458,000 | 99.93 | 13 / 120 | 601 | 7.0 |
| 614,000 | 98.95 | 36 / 450 | 509 | 6.5 |
| 766,000 | 92 | 68 / ∞ | 423 | 5.9 |
| With `trust_clock`, after a cold restart, 308,000 | 99.988 | 6.2 / 65 | 672 | 5.6 |
| 458,000 | 99.95 | 8.7 / 110 | 561 | 5.6 |
| 614,000 | 99.37 | 23 / 300 | 494 | 6.0 |
| 766,000 | 92 | 71 / ∞ | 425 | 6.1 |

Of 22 million calls by the map, 10,424 were answered late, and 4,929 with `trust_clock`. One load tool saw 85% and 62% of those.

### Restarts and upgrades, before 0.6.0

In an [earlier build](#restarts-and-upgrades), restarting each of five nodes in turn at 2,000 calls a second failed no call.

In [20 switches of protocol](switching.md#what-clients-saw) by a debug build of `3441fed1`, with three nodes on three cores, no connection was refused. The slowest call took 0.74 s, or 2.0 s where long calls held the pause.
Of 8,037 short calls, two over HTTP/1.1 with TLS lost their connection. On an overloaded machine a call took 3.4 s.

### Backup and restore, before 0.6.0

The nodes, the commands and SeaweedFS shared three cores of a very busy machine, in a debug build. `torpor-bench scenario backup --bucket s3://…` takes such figures.

| With a [bucket](../docs/bucket.md) | |
|---|---|
| A further backup of 200,000 idle services, 1.3 million rows | 5 to 6 s, 1 MB sent, 220 MiB of memory |
| The newest backup's age, with 20,000 services and 500 calls a second | Up to 15.6 s |
| Those calls' p99 beside backups | 1.4 to 2.0 times as high |
| A first backup of 600 MB of files | 4 s |
| One node restores those | 1.2 to 2.5 s |
| Twelve nodes restore 200,000 services with little code, 926 MiB in all | 27 s |

At these rates, a backup of two million services takes about a minute. Each million recorded outcomes of keys adds about 9 s. [The journal](bucket-backups.md#at-the-targets-size) has that estimate, and one for a restore.

With a folder, in an [earlier build](#backup-and-restore), a first backup of 100,000 services took 8 s and 450 MiB, a further one 3 s, and a restore to three nodes 5 s.
