# Freed room counted twice

**Found by** an independent audit of the fixes for quotas. A full tenant deleted data and deployed within 2 s. It then stored 14.5 MB under a quota of 10 MB.

**Cause.** The deploy has all shards counted, and that count already lacks the data. The late report of the deletion then subtracts it again (`Book::grow`).

**Fix.** A report says how old its oldest deletion is. If that may be older than the last census, the book takes only the growth since the
report's lowest point. Dropping all its deletions would have filled the book of a tenant that sets and deletes one value in turn.

We first added a margin for the report's way and for drift. In those 600 ms after each census no deletion counted, and a fast queue filled the book.
A late report now errs the other way, which [the next census](prunes-shrink-the-count.md) mends.

We also worked out reports of each shard's whole sum. They need rules for splits, for recoveries and for charges that are not made yet.

**Cost.** Room that is freed just after a census may count only at the next one.

**Test.** `room_that_a_census_saw_freed_is_not_freed_again_and_only_a_census_frees_it_for_a_deploy` in the core.
