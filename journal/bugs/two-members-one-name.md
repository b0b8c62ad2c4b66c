# An order went to the wrong one of two members with one name

**Found by** an independent audit of recoveries, by reading. A test of the root's state showed it.

**How it showed.** A recovery forgot a member, and its name was given again. The forgotten one returned as a shard's replica, so both were members.
`node drain` and `node remove` then reported that they had taken the order, and gave it to the one that was leaving anyway.

**Cause.** They took the first member with the name.

**Fix.** Such an order is refused, and says why. The forgotten member hands its shards over by itself and is then removed.

**What cannot be fixed.** Until then the two share the name. It is in their certificates, and to shut the earlier out at once could take a shard's quorum.

**Cost.** None.

**Test.** `an_order_for_a_name_that_two_members_have_is_refused`.
