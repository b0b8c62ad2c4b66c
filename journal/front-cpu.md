# The front's CPU for a call

## The problem

At 750 calls a second on two cores, a node's front process took 200 to 300 µs for a local call, and 36 µs when it was saturated. A bare forwarder takes 49 µs at that rate.
So the cost is cache misses along a long path. The aim was 90 µs.

A profile at that rate has no peak. Shares of the call threads, before any change:

| Kernel | Our edge, driver and core | Hyper and `http` | Tokio | Allocator | Trees and tables | `memmove`, clocks | Other |
|---|---|---|---|---|---|---|---|
| 38% | 20% | 8% | 6% | 5% | 5% | 5% | 13% |

## How it was measured

Two cores of a shared 32-core virtual machine, beside builds and tests. Builds are optimised, without LTO. A node has 2,000 `echo` services, called by Zipf's law, or evenly where there are
several nodes. Calls have four headers and 200 bytes, arrive as a Poisson process, and each answer is checked. CPU is that of all threads of the front process, by `schedstat`.

The same build varied by half from one minute to the next, and each step is worth a few percent. So the builds before and after a step ran **at the same time on the same cores**, each with its
own load. They evict each other's caches, which raises both figures. A figure is the median of three to eight rounds, with the range in brackets. The last column is the median of the rounds' ratios where that was kept.
Differences under 2% are noise. With several nodes, a figure sums them all, and includes their heartbeats.

## Each step

| Step | Load | µs before | µs after | |
|---|---|---|---|---|
| Headers in one buffer | 750 a second | 295 (294–304) | 290 (288–298) | -2% |
| The usage journal is mapped | 750 a second | 305 (271–327) | 302 (265–319) | -1% |
| Hyper's buffers are reused | 750 a second | 287 (245–329) | 275 (239–317) | -4% |
| Hash tables for routes and tenants | 750 a second | 275 (239–317) | 273 (250–322) | -1% |
| | 2,500 a second | 135 (114–140) | 133 (128–137) | -2% |
| Only groups with work are polled | Three nodes, 150 a second, all with keys | 2,604 (2,440–3,126) | 2,380 (2,261–2,663) | -11% |
| A message is serialized once | Forwarded, 750 a second | 699 (686–922) | 716 (679–857) | 0% |
| A large body is not copied on a link | Forwarded, 1 MB each way | 10,621 (8,975–14,583) | 9,660 (9,260–12,643) | -4% |
| A call's envelope is sent at once | Forwarded, 400 a second, on starved cores | 1,110 (839–1,399) | 930 (875–1,088) | Unsure |
| No thread is woken to set a timer | Three nodes, 375 a second | 629 (529–695) | 607 (514–670) | -3% |
| `Server-Timing` is not indexed | HTTP/2, 750 a second | 277 (245–298) | 276 (235–294) | -4% |
| | HTTP/2, 3,000 a second | 117 (107–123) | 115 (106–121) | -2% |

**Headers in one buffer.** A head was a vector with two allocations for each header, cloned for the host and for a key's fingerprint. Now it is one shared buffer, and the method, authority and target
are inline or shared too. Its stored form is still a list of pairs. We expected far more than 2%: a thread's [cache of freed blocks](direct-modules.md#freed-blocks) had already made small allocations cheap.

**The usage journal is mapped.** Each finished call made a `write`, under the core's lock. A kill in the middle of a copy must not leave a step that decodes to other numbers, so an append stores its first byte last,
and the reader stops at a zero. We first relied on an empty name failing to decode. It does decode, and the next process billed a tenant with no name. Space is allocated before it is mapped, as a full `/dev/shm` would otherwise be a bus error.

**Hyper's buffers are reused.** To allow 1,024 headers, hyper takes two blocks of 32 KiB for each HTTP/1.1 request, and a new read buffer of 8 KiB while the last head lives. The thread's cache stopped at 2 KiB.
It now keeps powers of two up to 32 KiB, and the threads of the links and of the core's timer have one too.

**Hash tables.** Tenants choose these keys, so the hash has a secret seed. The tables keep the order of insertion, so a seed of the simulator still gives one trace.

**Only groups with work are polled.** Anything but a plain call polled every group, offered each a write on every track, and rebuilt the node's status. A commit has many such steps on each replica.
Now borrowing a group to change it marks it, so no path can forget to. The status is rebuilt at a tick, after a rare event, or when a group's leader, lease or readiness has changed.
Whatever else it shows can be a tick late. The figure is from before a key's call took one commit, with the stores in memory.

**A message is serialized once.** Its length went before it, and was found by serializing it, so sealing, queueing and encoding made five passes. The length now has four bytes and is filled in afterwards.
Two passes that only count remain, for the bounds of an envelope and of its queue. A large body follows its message, so the sender writes it from where it is, and the receiver keeps a slice of the frame.

**A call's envelope is sent by the thread that queued it,** as a commit's already was. That spares a change of thread where the peer's lane is on another call thread: 8.75 wakeups a call became 8.34.
The build that was measured also reused each lane's timers, which we then dropped, and a neighbour's load was on its cores. So its figure proves little.

**No thread is woken to set a timer.** Each check of the clock sets a timer of 2 ms. The timer's thread was woken to sleep for less, and again to find nothing due: 1.20 wakeups a call, against 0.17 now, most of them ticks.
Whoever has the turn now sets a `timerfd`, and moves it later once the check is answered. The two system calls eat about half of what that thread saves. A timer in the call thread's own runtime was not built:
Tokio wakes its driver for each earlier timer, and other threads take turns too.

**`Server-Timing` is not indexed.** Encoding the heads of answers was 7% of an HTTP/2 call. Each value of this header was new, entered the connection's table, and pushed out those that repeat.

## Against the release

`14d1862` against `b0070cba`, on one node. That includes the work on threads and hosts, which leaves the front's caches warmer too. The rows of 750 and 40 a second ran at the same time, and the saturated ones in turn, with 64 connections.

| Front, µs a call | Release | Now | Ratio |
|---|---|---|---|
| HTTP/1.1, 750 a second | 309 (286–395) | 238 (200–247) | 0.73 |
| HTTP/2 | 255 (220–334) | 202 (191–244) | 0.80 |
| HTTP/1.1 with TLS | 277 (235–362) | 213 (188–264) | 0.77 |
| HTTP/2 with TLS | 315 (293–365) | 253 (235–259) | 0.79 |
| 1 MB each way, 40 a second | 2,900 (2,619–3,088) | 2,315 (2,097–2,354) | 0.79 |
| HTTP/1.1, saturated | 67 (66–71) | 30 (27–33) | 0.45 |
| HTTP/2, saturated | 89 (83–110) | 51 (44–62) | 0.57 |

The machine's load changed between rows, so compare only within one. **The aim of 90 µs is missed by more than twice.**

On an idle machine, with all processes counted, `0074bab4` took 393 µs for such a call against the release's 556. [The record of that build](earlier-figures.md#against-release-14d1862) has that comparison.
There, 16 cores answer only a fifth more calls though each takes 28% less CPU, which fits the limit of the lock below. We did not find out why 40 nodes fail up to 7 calls in 10,000, where the release failed none.

## The roofline

A local call needs two sleeps, a read, a write and a host's wakeup. That is a third of the front's time, or 70 to 80 µs at the sparse rate here. Hyper, `http` and Tokio add about 30.
So on this machine no front that keeps hyper and runs guests in another process reaches 90 µs, even with no code of ours. The other half is our edge, driver and core with their tables, in which no function reaches 1%.
Only the layout of the whole program moves that much, which is what profile-guided optimisation does.

The core's turn is a quarter to a third of a saturated call, about 8 µs. So its lock still caps a node near 125,000 calls a second, by calculation. We did not split it, and did not profile more than two cores.

## Not done

| Idea | Why not |
|---|---|
| Poll a connection's timers only when they wake it; fewer readings of the clock; one pass over a request's headers | Each is about 1% of a profile |
| A buffer under the links' TLS, which reads 4 KiB at a time | Reading is 11% of the links' threads with bodies of 1 MB, and costs each connection memory |
| Reserve a request's whole body at once | It would save one copy, but a client could then hold memory that it never fills |
| No timeout on `epoll_wait` | Setting the kernel's timer is under 1% |
