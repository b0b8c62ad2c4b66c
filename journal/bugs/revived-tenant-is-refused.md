# A tenant that a recovery brought back got `tenant_suspended` for 10 s

**Found by** a test of the simulator, once the first fix for [former owners](former-owner-gets-next-ones-data.md) was undone.

**Cause.** A holder remembers a deletion for 10 s, or until the next recovery. But a replica that applies the deletion's entry after the recovery, as one that restarts does, learns it again.

**Fix.** Each standing also tells which orders before it were no deletions, and a holder counts none of those. It keeps the two apart, as its shards apply them in any order.

**Tests.** `a_tenant_that_comes_back_before_any_erasure_is_served_at_once`, which failed without the fix. `a_tenant_that_a_recovery_revives_can_use_keys_and_gets_no_generation_twice` no longer waits. Its deletion is now in format 5, as no other is undone once it has ended.
