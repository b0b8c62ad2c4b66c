# A storage quota was passed once for each shard

**Found by** an independent tester who tried the known issues.

**How it showed.** Under a quota of 10 MB, one client that made one request after another stored 30 MB of outcomes, or 27 MB of key-value data, on three nodes.

**Cause.** Each shard's leader allowed the whole quota. The sum reached the tenant's shard with the usage report, 2 to 60 s later.

**Fix.** A standing says how much is left. A leader adds a portion of that, half divided by the shards. Then its claims and writes wait until the growth is
reported, which now happens at once, and a newer standing has come.

We also worked out handing the quota to the leaders in exact grants. Near the quota, or under a small one, only one leader at a time could then write, and the others' calls would miss their deadlines.

**Left.** We had expected the quota to be passed by at most two items, and the simulator showed one for each shard. Calls that are already running still record their outcomes. A shard that was idle may use a portion that is up to 1.5 s old.

**Cost.** A tenant with a storage quota waits for one commit and one read each time that it has used a portion.

**Test.** The simulator's scenario `quotas` fills a quota through all shards.
