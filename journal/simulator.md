# The simulator

## The problem

The promises are about what happens when a node freezes between two instructions, or comes back with last
week's disk. Tests on real processes reach such a moment once in a long while, and cannot repeat it. The
nodes do no I/O, so one thread can drive many of them on a clock of its own.

## Choices

| Question | Choice | Why not otherwise |
|---|---|---|
| What is an event? | A closure on one agenda of true time | A script is then plain code that runs the world until something holds. An enum would name every step of every client twice. |
| Where can a fault strike? | Between any two events or effects of one step | Faults between steps never separate a check from the send that relies on it, which is the whole problem of fencing. |
| How are faults aimed? | Half wait for a kind of event or effect | A step takes no simulated time, so a fault at a random instant never lands inside one. |
| How is a lease judged? | By causality: each node carries the latest true times from which it has heard of the others | Reading grants would repeat the core's logic, and its mistakes. The history checkers see only nodes that are cut off from *all* peers. |
| The real store, or a map? | The real one, on sparse pages behind a page cache | Torn commits, the witness and damage are then tested together with the protocol that relies on them. |
| What does a trace cost? | Nothing unless it is asked for | Only the seeds that are replayed format their lines. |

## How we know that it can fail

Seeds that fail, of the first 200 random ones, with each planted bug:

| Bug | Seeds | Bug | Seeds |
|---|---|---|---|
| `NoHolderWait` | 183 | `GrantBeforeIndex` | 10 |
| `StaleRouteCache` | 178 | `NoLeadershipCheck` | 10 |
| `ReplyBeforeFinish` | 132 | `LocalFinalRefusal` | 7 |
| `NoReceipts` | 128 | `AckBeforeSync` | 7 |
| `CodeWithoutQuorum` | 78 | `CachedNow` | 5 |
| `VoteWithLostDisk` | 40 | `LeaseFromReceipt` | 3 |
| `NoNewLeaderWait` | 28 | `NoReceiverFence` | 3 |
| `FinishOverwrites` | 18 | `RunAbandoned` | 1 |

`NoReceiverFence` was at first caught by none of the 200. The observer judged a result by what its *entry* had
heard, and a thawed entry hears from everybody at once. It now fixes the latest end of the lease when the holder
takes the result, and more faults wait for a reply.

The planted bugs were known while the faults were written, so we also took single safeguards out of the core:

| Taken out | Of 600 seeds | Of 1,500, after sharpening |
|---|---|---|
| Forgetting what a restarted follower had matched | 120 | |
| The duplicate filter | 71 | |
| Emptying the route cache after a snapshot | 19 | |
| The leader's allowance for drift | 4 | |
| The ledger's fence | 4 | |
| Remembering rejected changes | 3 | |
| The floor for a rejoining replica's vote | 3 | 11 |
| Ignoring a read that a change overtook | 0 | 228, once readers could stall |
| Waiting for code after a lost disk | 0 | 37, with a check at the moment of readiness |
| The guard on the boots that synced an upload | 0 | 5, with the same check |
| The allowance for drift when a time is put on a peer's clock | 0 | 0 |
| Spending a vote that may have been forgotten | 0 | not tried |

The last two are blind spots at these sizes. One needs a freeze to end within about 40 ms of a lease, between
two clocks that drift apart. The other needs two candidates in the very term in which a disk is lost.

## What we guessed wrong

- We kept the faults too far inside the promises. A copy of a disk was thrown away when the witness was lost,
  because nothing could have told it from the real one. That was a bug in the store, and a review found it.
- Long faults at a high rate keep most nodes down most of the time, and little happens. A third of the seeds
  now have only short ones, with many rounds of harm and recovery. That found the first bug in readiness
  within 1,000 seeds of two nodes.
- Healing before asking for progress hides whatever fails only while something stays slow. That takes scripts.

## Cost

The first version took 230 to 270 ms of a core per seed, on a machine that was busy with builds. Its profile was
flat: copying had 8%, and no other function over 4%. But an average run covered 25 simulated seconds, many of them
idle, waiting for clients' retries and for leaders to forget rejections. Clients now stop at the healing, one run
in ten waits for the leaders, and runs are shorter. An average run covers 14 s and takes 120 ms, measured with less load
on the machine.

Seeds 0 to 20,000 then passed, with every rare state reached and the first 1,000 replayed: 78 simulated hours and
553 million events. Traces of seven runs, two with real guests, were the same from debug and release builds.
