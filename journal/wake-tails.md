# The tail of wakes at peak

## The problem

On skewed traffic with rollouts, the p99 of wakes was 45 to 403 ms, which was worse than the tag `baseline`. At 70% of capacity it was
36.7 ms. We had read both as a machine with no idle core. Splitting each slow call by when it was sent, and by `Server-Timing`, showed two other causes.

Unless marked *shared*, figures are from an idle 32-core AMD EPYC virtual machine, in three alternating runs of each build.

## The load tool was the tail

2,500 services on five nodes, at 20,000 calls a second with 10 changes. Each cell is the p99 in ms of the wakes after the first second:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The sender's lateness | 45 | 94 | 33 |
| From sending to the answer, less `Server-Timing` | 32 | 46 | 48 |
| `queue` | 4.0 | 2.4 | 2.6 |
| `wake` | 6.8 | 3.7 | 4.2 |

So the nodes were quick, and three senders fell behind in episodes. A sender took 43% of a core for 6,700 calls a second (*shared*), and every
thread that it woke could preempt it, because the nodes had since asked for [short slices](host-scheduling.md#the-kernels-slices). We think that
a late sender then opens connections, and so gets later still. The tool now has a sender for each 2,500 calls a second, and asks for the same slices.
We did not measure these two apart.

What is left is the first 200 ms after the restart, in which every active service wakes on every node at once, and wakes with a key, which wait for two commits.

## A wake stood in line three times

A cold call had [no head start](host-scheduling.md#cold-calls), so it waited behind all other tenants for its first turn, again after its read, and again
if a tick met its guest. On a busy host, a guest of 0.2 ms showed a `run` of up to 56 ms (*shared*). It now loses the head start only while more than three
calls are waking there.

## Priorities

Commit `970062d` has that change, and also gives cell hosts the front's priority and compilers the kernel's idle class.

| | Before | `970062d` |
|---|---|---|
| Warm capacity on 22 cores, thousands a second | 150, 150, 146 | 176, 164, 155 |
| Wake p99 at 70% of that, ms | 11.8, 12.8, 12.2 | 8.6, 8.1, 7.5 |
| Of which `wake` | 6.5, 6.6, 6.4 | 2.9, 2.9, 2.7 |
| Modest tenants' p99 beside a flood | 19, 29, 25 | 61, 63, 128 |
| The same beside memory hogs | 16, 132, 73 | 15, 177, 215 |
| Skewed traffic: the sender's lateness at p99 | 49, 77, 29 | 0.6, 8.0, 2.1 |

We kept the priorities. A tenth more capacity does not pay for a flood that hurts others so much more. The idle class helped the load tool, but
the nodes' own waits hardly moved. It also leaves a compile a tenth of its present share of a full machine, and a process cannot leave that class
again without privileges.

On eight *shared* cores, where one large compile takes half the machine, the idle class did lower the warm p99, from 19 and 13 ms to 11 and 10.
Pinning each host to a core made no clear difference. Call threads in the batch class, which never preempt a host, about halved the p99 at
saturation in one run. We did not try that beside spinners, where it should cost most.

The slow runs beside hogs reused a cluster's folder, and are unexplained.

With only the head start kept, one later run on another machine gave a `wake` of 4.1 ms, but a p99 of 14.0 ms in all. So the gain in the whole tail
above may belong to the priorities, and that of the head start alone is not shown.

## Against the baseline

5,000 services, with `baseline` (`a96de09`) and `52b0d04` in turn, both under the new load tool. Times are p50 / p99 in ms.

| Build | Success | Wake | Warm | Keyed | Load tool's lateness | Calls per core |
|---|---|---|---|---|---|---|
| `baseline` | 100% | 5.2 / 62 | 2.1 / 45 | 42 / 99 | 0.09 / 0.9 | 1,087 |
| `52b0d04` | 99.994% | 2.8 / 29 | 1.5 / 19 | 10 / 31 | 0.10 / 2.4 | 1,248 |
| `baseline` | 100% | 4.3 / 44 | 1.8 / 35 | 31 / 74 | 0.09 / 0.8 | 1,112 |
| `52b0d04` | 100% | 2.3 / 13 | 1.1 / 8.1 | 7.5 / 15 | 0.08 / 0.6 | 1,336 |
| `baseline` | 100% | 5.1 / 55 | 2.1 / 43 | 40 / 85 | 0.09 / 1.0 | 1,079 |
| `52b0d04` | 100% | 2.4 / 13 | 1.1 / 8.2 | 7.6 / 14 | 0.08 / 0.6 | 1,305 |

The wake p99 is two to four times lower than the baseline's in each pair. Most of the fall from our own earlier figures is the load tool's, and no gain of the nodes.
The nodes' CPU for a call did not change. In a profile (*shared*), the 2% of calls with a key and the changes took about a quarter of it, in syncs and messages between replicas.
