# After a recovery, a recorded refusal hid a callee's write

**Found by** an independent audit of the operator's tools. A recovery lost the records of keys whose callees had written. They were sent again while their tenant was at its quota of calls, and all 12 got a recorded
refusal with `executed: no`. A client that goes on with a new key then writes twice.

**Cause.** A refusal waited only until the shard of the key's own service had vouched for it. A callee's shard is asked when the guest calls it, and a refused guest calls nobody.

**Fix.** In a cluster that was recovered or restored, a service with `allowed_services` records no outcome with `executed: no` while a lost key may still be within its retention. The answer is `undecided`, and the key stays new.
A node counts that time from its start, or from when it learned of the recovery.

**Not taken.** Waiting until every shard is settled. A node asks only the shards that its calls need, so it might never learn that.

**Cost.** For that time, which is about an hour by default and begins again at each start of a node, such a refusal takes two commits instead of one, and is not final.

**Open.** A guest that runs again is told `executed: no` if its callee is refused, though a callee of that one may have written in the lost run. That is true of this request, and nothing is written twice under the key.
The writer's name is known only to a run of the callee between them. So the caller's node would have to turn every refused callee of a call with a key into `lease_lost`, for the same hour after each start.
That would hide from all such guests that a callee is overloaded or absent, so it was not built.

A later audit found that [another revision could still refuse](refusal-by-other-revision.md), and so could [a call from before the recovery](refusal-spans-recovery.md).

**Tests.** `a_key_whose_callee_has_written_is_not_refused_until_its_retention_has_passed`, in the simulator. `nor_does_the_refusal_of_a_callee_whose_own_callee_wrote_in_that_run` shows the open case.
