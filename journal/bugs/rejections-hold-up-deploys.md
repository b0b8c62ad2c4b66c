# Rejected changes held up their tenant's deploys

**Found by** the simulator's random seeds 3032987 and 7006246, where a leader has room for one request.

**How it showed.** A deploy got `outcome_unavailable` again and again, long after the faults had ended.

**Cause.** A leader keeps each rejection for 10 s, so that a repeat cannot take effect. A change was dropped unless there was room for its rejection. Its upload expired meanwhile, so it was rejected in turn.

**Fix.** No change waits for that room. A rejection that finds none leaves only the highest such RPC of its tenant and its sender. An RPC up to that gets `outcome_unavailable` at once.

**Not taken.** Refusing the change: an earlier attempt may have taken effect. A receipt in the log: rejected changes could fill the disk.

**Test.** `rejected_changes_hold_up_no_other` in the simulator.
