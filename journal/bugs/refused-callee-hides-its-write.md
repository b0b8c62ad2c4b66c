# A guest was told that a callee had not run, though it had written before a recovery

**Found by** an independent audit of [the fix for callees without keys](unkeyed-callee-writes-again.md), which caused it. Keys whose records were lost were sent again while their callee's shard was paused.
In 12 of 29 the guest got `executed: no`, and its response was recorded for good, while the callee's write was kept.

**Cause.** A call whose shard did not answer the question about earlier writes was refused, as one that finds no holder is.

**Fix.** It gets `lease_lost`, which says that the callee may have run. The caller is not stopped, since most keys that come here are new.

**Cost.** After a recovery or a restore, a new key's callee whose shard is away for 2 s also gets `lease_lost`, until that shard's earlier claims have expired.

**Test.** `a_callee_whose_shard_cannot_vouch_for_it_is_not_said_never_to_have_run`, in the simulator.
