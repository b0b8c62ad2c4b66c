# Freed room can count twice

**Found by** an independent tester of the fixes for quotas. A full tenant deleted data and deployed within 2 s. It then stored 14.5 MB under a quota of 10 MB.

**Cause.** The deploy has all shards counted, and that count already lacks the data. The late report of the deletion then subtracts it again (`Book::grow`).

**Open.** Nothing has been tried, and it has no test yet.
