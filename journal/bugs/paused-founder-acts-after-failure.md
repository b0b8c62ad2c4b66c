# A paused founder acts for a call that a new member gave up

**Found by** seed 42 of `random` with `--nodes 1`, as a guest that started after its answer.

**How it shows.** A cluster of one has gained a member, but the founder still has the only replica of every shard. The new member forwards a call, and the founder's machine is paused together with its clock.
The member answers `deadline_exceeded`. The founder thaws, and runs the guest before it hears a peer. The guest's write is then stored, half a second after the failure in the test.

**Cause.** A node with every replica needs no check of its clock, as nothing can be acknowledged without it (`judge_if_alone`). But another entry can report a failure without it.

**The seed itself** broke no promise, as a node whose clock stood still may start such a guest. The simulator recorded no stopped clock for a node with every replica, so the checker did not know. It now excuses the start of a forwarded call there, and still no effect.

**Open.** The effects of a forwarded call should wait for a check, also on such a node. To demand one for all calls would stop a cluster of one whose new member has joined and is not running.

**Tests.** Both are in `sim/src/scenarios/clocks/tests/lone.rs`. The one for the write is an expected failure.
