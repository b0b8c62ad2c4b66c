# Two nodes of one paused machine checked each other's clocks

**Found by** a tester of the core. Two of five nodes shared a machine, which was paused with its clock while a deploy was acknowledged. Its network came back a second after it did.
All ten calls in that second succeeded on the old generation.

**Cause.** A peer on the same machine counted as a second clock once the other machines had been silent for 250 ms. But silence is just what a machine meets after a pause. Three more paths never asked where a peer runs:

- A forwarded call, a command to a leader and a publish relied on their receiver's clock, also on the same machine.
- Any peer's echo let a lease be renewed, and vouched for a stranger.
- Once one of the two had leapt, the other put what it thought was left of a lease on that fresh stamp.

**Fix.** The map decides (`membership/peers/machine.rs`).

| The members on other machines | A peer on this machine checks |
|---|---|
| Are a quorum of some shard, or of a planned successor | Nothing |
| Are a quorum of none | Routes at once. Effects and reads only when every lease that is shared with another machine has ended, as that machine can still report a call's failure. |
| Do not exist | Everything |

Unless there is no other machine, what passes between two nodes of one machine needs the same check as what stays on one node. A node that has leapt gives its machine's peers no bound until they have heard it, which makes it a stranger to them.
A renewal from this machine now waits for a second clock, and is not dropped: it always comes before the other machines' echoes do.

**Not built.** Passing a leap on to the machine's other nodes. Each leap adds an allowance, so two nodes would push each other ahead for ever. A jump in a peer's stamps does not show a leap, as a node that thaws sees such jumps too. A count of leaps in each envelope worked, but every cluster would have paid for it.

**Cost.** A call that is forwarded within a machine waits for a check, as a local one does. Nodes on a machine that is cut off stop after 250 ms, as a single node does, and no longer serve out their leases.
If a machine has a quorum of every shard and the only other one dies, writes and outbound requests wait up to 2 s, where they waited 250 ms.

**Tests.** The scenario `paused-machine` runs all scenes of `hidden-pause` with two nodes on a machine. Each of its first five seeds failed before, with stale results, late effects or reads that no order explains.
The planted bugs are `TrustOwnMachine` and `ForwardWithinMachine`. `membership/peers/tests.rs` has the table's rows.

## Open: newcomers that die stop a machine that has every quorum

A tester had three nodes on one machine and a fourth on another. A fifth joined, and the last two died during its first copies. All calls got `route_unavailable` for 11 s, until the moves were given up. Release 0.6.0 served them.
If such a move has ended, calls to all shards stop until one of the two returns.

The cause is the table's first row. A planned successor counts, as another node of this machine may hand over to it just before a pause, unknown to this one. Counting it only from the handover needs every node of the machine to have heard of that step first.
Without that, an old generation could be served, so the rule stays. No test shows this yet.
