# After a restore, a key that wrote to many services was never replayed

**Found by** an independent audit of the operator's tools. A key's callees had written in 120 services. After a restore, on links with 8 ms each way, every repeat got `outcome_unavailable` after 3.5 s.

**Cause.** The node asked about [one write after another](keyed-callee-write-lost.md), each with a confirmed read, and a call waits only so long for its ledger. The next repeat began again with the first.

**Fix.** A node asks about the latest write first, and remembers for the era how far each shard has vouched. So it asks a shard once, and a repeat goes on from where the last one gave up.
It forgets a shard that has moved, and all of them in a new era.

**What remains.** If the writes lie in about a hundred different shards on such links, the first repeat at each node can still be `undecided`.

**Cost.** A few dozen bytes of memory for each shard that was asked.

**Tests.** `a_shard_is_asked_once_in_an_era_about_the_writes_that_it_has_kept`. `a_key_that_wrote_in_very_many_shards_is_vouched_for_while_its_call_waits` is expected to fail.
