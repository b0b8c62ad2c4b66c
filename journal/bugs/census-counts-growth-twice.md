# A tenant was refused well short of its storage quota

**Found by** CI, where `storage::outcomes_count_toward_the_quota_until_they_expire` failed now and then. In the simulator, a burst of six outcomes
of 1 MB and then one call after another was refused at 7 to 9 MB of 10 in seven seeds of twelve.

**Cause.** A census counts what the shards hold. The report of that same growth reached the book afterwards, and was added again. The next census came 10 s later.
A report that came while the census ran had the opposite fate: it was overwritten, whether or not it had been counted. An upload that was reserved and already stored counted twice too.

**Fix.** The book keeps such growth as *doubted*. Calls are refused only if the quota is full without it. If it decides the matter, the shards are counted again at once, and
claims and writes wait for that. A report is beyond doubt if its node had heard of the last census before the growth was proposed, or if that census is older than the report can be.

**What failed.** A report's age alone cannot place it before or after a census, as its way may take longer than the census did. With one early count and no wait, the same test stored up to 14 MB,
because each count left the calls beside it in doubt.

**Left.** Shards tell growth in steps of 64 KiB, so until the next count the estimate can be off by that much for each shard, either way.

**Cost.** Near its quota a tenant is counted up to four times in 10 s, where it was once. Its claims and writes wait for each such count, for at most 250 ms.

**Tests.** `a_burst_that_a_census_meets_is_not_counted_twice` in the simulator, and `growth_that_a_census_may_have_counted_asks_for_another_and_fills_no_quota` in the core.
