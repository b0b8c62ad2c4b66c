# A storage quota was passed once for each shard

**Found by** an independent tester who tried the known issues.

**How it showed.** Under a quota of 10 MB, one client that made one request after another stored 30 MB of outcomes, or 27 MB of key-value data, on three nodes.

**Cause.** Each shard's leader allowed the whole quota. The sum reached the tenant's shard with the usage report, 2 to 60 s later.

**Fix.** A standing says how much is left. A leader adds a portion of that, half divided by the shards. Then its claims and writes wait until the growth is
reported, which now happens at once, and a newer standing has come.

We also worked out handing the quota to the leaders in exact grants. Near the quota, or under a small one, only one leader at a time could then write, and the others' calls would miss their deadlines.

The simulator then showed up to four items beyond the quota, as each shard took one under an old standing.

**Tried and undone.** Near the quota, each large item was reported at once and waited for a new standing. That held the simulator to two items. But
`storage::outcomes_count_toward_the_quota_until_they_expire` then failed now and then: on a busy machine, 2 of 400 runs were refused at 7 and 8 MB of 10.
We suspect that a census counts growth whose report is still to come, and that the excess had hidden this. That has to be mended first.
The scenario's bound is one item for each shard again.

**Left.** A shard that was idle may use a portion that is up to 1.5 s old. And calls that are running record their outcomes: 100 at once stored
50 MB under 10 MB. An outcome's size is known only after its guest has acted. So a bound must either drop an outcome of a call that ran, or
count each running call as the 1 MiB that it may answer. The first loses answers. The second would let a tenant with 10 MB left run ten calls
with keys in the whole cluster, however small their answers, and a chain of eleven would never end. We chose neither. `concurrent_calls` bounds the excess.

**Cost.** A tenant with a storage quota waits for one commit and one read each time that it has used a portion.

**Tests.** The simulator's scenario `quotas` fills a quota through all shards. `calls_that_run_together_stop_at_the_quota` is an expected failure.
