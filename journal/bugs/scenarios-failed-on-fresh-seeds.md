# Scenarios failed on fresh seeds, and at other sizes

**Found by** an independent audit, which swept the named scenarios.

**Cause.** In `brief-outage`, only a leader kept a longer log for a follower that was behind, so the next leader sent a snapshot for 19 entries. "Behind" was
also counted in entries only. The scripts of `stale-survivor` and `hindered-recovery` count on every node being a replica of every shard.

**Fix.** A replica drops no entry that a follower still needs, up to the stretched bounds, and heartbeats tell followers what their live peers need
(`replica/retention.rs`). Those two scenarios refuse the sizes that they were not written for.

**Cost.** While a live follower lags, the other followers too may keep four usual logs.

**Test.** `brief-outage`, which showed it in about one seed of 70. No test shows it on every run.
