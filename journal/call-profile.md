# What is left of a call's CPU

## The problem

After the work on [threads](threads.md), [the front](front-cpu.md), [the host](host-loop.md) and [WASI](lean-wasi.md), a call at 750 a second took 393 µs, against 556 in `14d1862`. The target is 222.
We looked for the next large part to remove, and found none. This entry records where we looked.

## Where it goes

One node on two cores of a 32-core AMD EPYC virtual machine, beside builds, without LTO. Each column is one `perf` profile of all its processes. The sparse load is the trace of
[that comparison](earlier-figures.md#against-release-14d1862), over HTTP/2, and its shares are scaled to those 393 µs. The saturated one is `hello` over HTTP/1.1. The profiler inflates the first row.

| | Sparse, share | Sparse, µs | Saturated, share |
|---|---|---|---|
| The kernel's sleeps, wakeups and switches | 20% | 78 | 10% |
| The kernel's TCP | 8% | 32 | 22% |
| The guest | 6% | 24 | 1% |
| Wasmtime | 6% | 24 | 6% |
| Other system calls: `mprotect`, `getrusage`, timers and clocks | 3% | 13 | 2% |
| Hyper, `h2`, `http` and header compression | 8% | 30 | 5% |
| Tokio | 5% | 19 | 4% |
| The allocator, `memmove` and the rest of the C library | 11% | 41 | 14% |
| Our front, with its tables | 17% | 68 | 20% |
| Our host, with its tables and WASI | 14% | 55 | 16% |
| Other threads | 2% | 9 | 1% |

**The roofline** for a fresh instance in another process, behind hyper, is the first seven rows: about 220 µs. So the target leaves nothing for code of our own.
Apart from the allocator, none of our functions has 1% of the sparse profile. The same path takes a fifth or less of that time when it is hot, which we put down to cold caches. This machine has no counters to prove it.

## What we tried

| Idea | Result |
|---|---|
| Longer slices, as a cold call outlasts the front's 150 µs: 700 for the front and 1,400 for hosts | Nothing. Side by side: 440, 422, 427 and 411 µs before, and 431, 456, 420 and 407 after. |
| One codegen unit in release builds | Not measured. The build was stopped after 560 s, beside a plain one that took 314. |
| Move less. By the sizes in the machine code, the call's future in a host is 8.5 KB, as it holds the guest's twice. The core passes 450 to 700 bytes by value at each stage. | Not built. All of `memmove` is 4% of a sparse call and 6% of a saturated one. |
| Decode an HTTP/2 head once | Not built. Our decoding is about 1%, and it is what [keeps a shared connection open](shared-http2.md). |
| No timer around a short guest | Not built. It is 0.4%. |
| Keep the spare host asleep beside calls that sleep | Not built. A fifth of this trace's calls sleep, so both hosts work and both load the code. The core would need to hear from a host that it is idle. |

### Polling only the groups that have work

It [saves 11% of a keyed call](front-cpu.md). It passed the simulator's tests only at the third attempt. The second found two things:

- A leader's large commands wait for a window that all of a node's leaders share. Another group's commit frees it, so a leader with waiting RPCs must be polled in every turn.
- `calls_with_keys_keep_their_claims_over_a_handover_on_slow_disks` failed in one seed of 40, and in another one with all groups polled. In the trace that we read, a successor's candidate granted a pre-vote for the next term while its voters were syncing.
  It then won, began the log, and was deposed. A log that has begun ends the interim, so a lease lapsed before there was another leader. That had [another cause](failover.md#a-split-vote-on-slow-disks).

## Against `wasmtime serve`

`torpor-bench versus examples/hello/hello.wasm --cores 2,8,16 --seconds 1 --wasmtime PATH`, with a release build of `d21bcdd2` and Wasmtime 48.0.8, three times in turn. Each server has its best setting with fresh instances.
Nothing else ran in the machine, but its host was busy: its cores waited for 18%, 19% and 6% as long as they ran.

| Cores | Torpor, thousands a second | Peer | Ratio | Torpor, µs a call | Peer |
|---|---|---|---|---|---|
| 2 | 17.7, 26.2, 21.6 | 12.3, 12.4, 12.6 | 1.4, 2.1, 1.7 | 89, 59, 69 | 161, 160, 158 |
| 8 | 75.6, 77.4, 91.9 | 46.4, 48.1, 49.1 | 1.6, 1.6, 1.9 | 84, 82, 69 | 171, 165, 159 |
| 16 | 87.1, 80.2, 138 | 79.3, 80.0, 101 | 1.1, 1.0, 1.4 | 108, 117, 77 | 186, 180, 156 |

**The target of twice is missed.** A call takes about half the peer's CPU, but the node leaves a fifth to two fifths of its cores idle, and the peer next to none.
In one look at 16 cores, each of eight call threads was two thirds busy, and each of eight hosts a third. No function of the core was among the 24 largest. That does not clear its lock:
a thread whose core is taken away during a turn holds up all others, and no profile shows that.

## Wakes at 70% of the capacity

`torpor-bench scenario wake --nodes 1 --services 25000 --own-code-every 40`, once, on that machine. The node had 22 cores and answered 103,000 calls a second.

| Load | Wake p50, ms | p99 | p99 of `queue` | p99 of `wake` |
|---|---|---|---|---|
| 70% | 2.9 | 6.4 | 4.3 | 1.2 |
| 35% | 1.8 | 4.6 | 2.7 | 1.2 |
| 1% | 1.0 | 3.3 | 1.6 | 1.3 |

**The target of 3 ms is missed,** even when the node is nearly idle. What grows with the load is the wait, and not the loading of code. Every wake succeeded, but at 70% the node refused 671 of 437,000 calls.
