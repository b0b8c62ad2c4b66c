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
