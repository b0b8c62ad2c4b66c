# With slow disks, a leader's death ends calls on the other nodes

**Found by** an independent audit of the core. With syncs of 250 ms on all disks, a kill of one node ended 12 calls on a survivor as `lease_lost`. Only the calls on the dead node
should fail. In the simulator, every running call of the shard ends so with syncs of 500 ms.

**Cause.** Nobody renews a route lease from a leader's death until its successor has applied an entry. That takes 600 to 700 ms of silence and then three syncs in a row: the
candidate's vote, a voter's, and the first entry. Each can wait for another group's write as well. A lease has under 1.9 s left.

**Fix.** [A quorum extends the leases](../extensions.md).

**Why it was open for long.** [A handover's fix](slow-syncs-move-cuts-calls.md) does not carry over. A released group has a last entry that every holder knows. A silent leader may have
committed a change that the holder lacks, and acknowledges it once its own grant has run out, whatever the other replicas have said since. Only a commit in a later term tells the holder
which entries it needs. Running calls could go on under a second kind of lease that starts none. A draft of that stopped starting calls 400 ms before the end, and then prolonged the run by the word of a quorum. Five calls of the test still failed, which was not traced, so it was not kept.
Claims need more: a deposed leader may have appended an expiry, which the next one would commit while the guest acts. A longer lease
would make each deploy wait longer for a frozen node.

**Test.** `calls_at_the_survivors_outlast_an_election_on_slow_disks`, in the simulator's `scenarios/elections.rs`, and the scenario `slow-election`.
