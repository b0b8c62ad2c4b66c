# A full tenant's rollbacks went through beyond their allowance

**Found by** an independent audit of bounds.

**How it showed.** A tenant was over its quota, and its service had over 1 MiB of history. One rollback in 40 was still made, and with a full history up to 97 in a row.

**Cause.** A leader held a change to the quota only if it happened to have a fresh standing of the tenant, and only to what the tenant stored in its own shard.

**Fix.** A rollback, a rollout or a change of a secret waits at the leader for a fresh standing, unless the tenant's leader is silent. A tenant that is full anywhere counts as full here.

**Cost.** One more round trip for such a change.

**Test.** `a_rollback_is_held_to_a_quota_that_its_leader_had_not_heard_of`.
