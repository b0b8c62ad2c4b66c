# After a recovery, copies of facts disagreed with their owners

**Found by** testers of the operator's tools, and the last case by a reading of the fix for ownerships.

| How it showed | What had gone back |
|---|---|
| A deleted service's domain came back, and led to the next service of that name | The domain's shard |
| A later delete left the domain, with the same result | The service's shard, which lost its mark that there are domains |
| A tenant showed as active, and most of its services got 403 | The tenant's shard, to before its first suspension |
| A tenant that was brought back had its keyed calls refused | The tenant's shard, to before its deletion. Ledgers took its generations for an earlier owner's. |

**Cause.** A recovered shard asked only for the standings that it had copied. Nothing checked domains, or the copies that others had of its own facts.

**Fix.** Before it serves, it brings both kinds of copy to their owners, in both directions (`control/tenants/refresh.rs`). A service's shard vouches for a domain by its history, or else by the mark, which now has the first
generation that got a domain. A tenant's shard that has no order outbids the copies. A copy then takes the owner's floor, and keeps its former one only so that no generation is given twice.

**What failed.** At first only the next leader heard of that order. The simulator's test passed, as a recovered shard soon moves. The tester's script, which restores, did not.

**Not chosen.** Letting the newest order in any shard win would finish a lost deletion. It would also erase, at the next restore, a tenant that an earlier release's recovery had brought back.

**Cost.** A recovered shard waits for a round of commits per 256 domains. If a shard stays silent, its services' domains are refused there, and every delete waits to retire domains.

**Formats.** Until store format 6 is confirmed, a recovered shard checks nothing.

**Tests.** The four in `sim/src/scenarios/recovery/copies.rs`, and `a_leader_hears_at_once_of_the_order_that_outbids_a_copied_standing`.
