# After a recovery, a key can write twice or get another outcome

**This is still open.**

**Found by** an independent tester of the operator's tools. The guide had admitted it.

**How it shows.** Two of three nodes are lost under keyed writes, and the cluster is recovered from the third. Of the last keys that
were told `success`, some answer `lease_lost`, and some run and write again.

**Cause.** A key's record and its guest's writes lie in different shards, and the survivor is behind by a different amount in each.

**What cannot be fixed.** The changed outcome. The lost majority may have committed an entry that never reached the survivor, or
replaced one that did, and the survivor's disk looks the same either way.

**What can.** The second write. In the design that was drafted, a keyed write stores its key, its activation and the era in its
service's shard, for as long as the key is kept. A write of the same key from a later era is refused, and its call ends as
`lease_lost`. That takes a new command in the log and two more rows for each keyed call that writes, and the guest still runs up to
its first write. The draft was neither compiled nor tested.

**Test.** `a_key_keeps_its_outcome_and_writes_once_across_a_recovery` expects both failures.
