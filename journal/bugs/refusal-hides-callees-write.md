# After a recovery, a recorded refusal hid a callee's write

**Found by** an independent audit of the operator's tools. A recovery lost the records of keys whose callees had written. They were sent again while their tenant was at its quota of calls, and all 12 got a recorded
refusal with `executed: no`. A client that goes on with a new key then writes twice.

**Cause.** A refusal waited only until the shard of the key's own service had vouched for it. A callee's shard is asked when the guest calls it, and a refused guest calls nobody.

**Fix.** In a cluster that was recovered or restored, a service with `allowed_services` records no outcome with `executed: no` while a lost key may still be within its retention. The answer is `undecided`, and the key stays new.
A node counts that time from its start, or from when it learned of the recovery.

**Not taken.** Waiting until every shard is settled. A node asks only the shards that its calls need, so it might never learn that.

**Cost.** For that time, which is about an hour by default and begins again at each start of a node, such a refusal takes two commits instead of one, and is not final.

**Second fix.** A guest that ran again was told `executed: no` if its callee was refused, though a callee of that one may have written in the lost run. It is now told `maybe`, for the same time, if its key's ledger was recovered.
The refusal keeps its code. Turning it into `lease_lost` would hide that the callee is overloaded or absent.

A later audit found that [another revision could still refuse](refusal-by-other-revision.md), and so could [a call from before the recovery](refusal-spans-recovery.md).

**Tests.** `a_key_whose_callee_has_written_is_not_refused_until_its_retention_has_passed`, in the simulator. So is `a_refused_callee_whose_own_callee_wrote_in_a_lost_run_is_not_said_never_to_have_run`.
