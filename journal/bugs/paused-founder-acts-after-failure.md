# A paused founder acted for a call that a new member gave up

**Found by** seed 42 of `random` with `--nodes 1`, as a guest that started after its answer.

**How it showed.** A cluster of one has gained a member, but the founder still has the only replica of every shard. The new member forwards a call, and the founder's machine is paused together with its clock.
The member answers `deadline_exceeded`. The founder thaws, and runs the guest before it hears a peer. The guest's write was then stored, half a second after the failure in the test.

**Cause.** A node with every replica needed no check of its clock, as nothing can be acknowledged without it (`judge_if_alone`). But another member can report a failure without it.
The same went for a callee's write, an outbound request, and a read that passed the late write of a member with a sublease. A drain to one node leads to the same state.

| Option | Verdict |
|---|---|
| Check whenever there is another member, or one that was heard lately | A member that has joined and is not running would stop the cluster. The death of a drained one would fail calls for 2 s. |
| Check the effects of forwarded calls, and of their callees | It misses the sublease, and a write that waits in the node after its check |
| **Check all effects and reads while the node shares a lease with another** | Built (`Clock::share_lease`). That lasts 40 ms after a dispatch, a second after a sublease, and 2 s after a renewed call lease. |

**Cost.** If the other member dies meanwhile, reads and writes at the founder wait for up to 2 s. Results need no check, as no route changes without the founder.

**The checker.** The seed itself broke no promise, as a node whose clock stood still may start such a guest until it hears a peer. The history has no stopped clock for a node with every replica, so the simulator must excuse that start itself.
Its first excuse lasted for 2 s after any node's pause. It now covers only such a node, and ends when that hears a peer.

**Tests.** `sim/src/scenarios/clocks/tests/lone.rs`.
