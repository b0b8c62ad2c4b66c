# A storage quota was passed once for each shard

**Found by** an independent audit that tried the known issues.

**How it showed.** Under a quota of 10 MB, one client that made one request after another stored 30 MB of outcomes, or 27 MB of key-value data, on three nodes.

**Cause.** Each shard's leader allowed the whole quota. The sum reached the tenant's shard with the usage report, 2 to 60 s later.

**Fix.** A standing says how much is left. A leader adds a portion of that, half divided by the shards. Then its claims and writes wait until the growth is
reported, which now happens at once, and a newer standing has come.

We also worked out handing the quota to the leaders in exact grants. Near the quota, or under a small one, only one leader at a time could then write, and the others' calls would miss their deadlines.

The simulator then showed up to four items beyond the quota, as each shard took one under an old standing. So while a portion holds fewer than four of a
tenant's large items, each is reported at once and waits for a new standing. We undid that once, because a test was then refused short of the quota now and then.
The excess had hidden [another bug](census-counts-growth-twice.md).

**What that left** is now [mostly fixed](keyed-calls-pass-the-quota.md). Calls that are running record their outcomes: 100 at once stored
50 MB under 10 MB. An outcome's size is known only after its guest has acted. So a bound must either drop an outcome of a call that ran, or
count each running call as the 1 MiB that it may answer. The first loses answers. The second would let a tenant with 10 MB left run ten calls
with keys in the whole cluster, however small their answers, and a chain of eleven would never end. We chose neither. `concurrent_calls` bounds the excess.

We later tried the second, within each shard. The test failed as before, as its burst comes before any leader knows the quota. It passed only when each claim also waited for a
standing, [which costs too much](idle-shards-pass-the-quota.md). It then passes by refusing calls for room that nothing has taken.

**Cost.** A tenant with a storage quota waits for one commit and one read each time that it has used a portion, and near the quota for a read before each large item.

**Tests.** The simulator's scenario `quotas` fills a quota through all shards.
