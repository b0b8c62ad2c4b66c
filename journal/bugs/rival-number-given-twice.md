# Two rival recoveries still gave one number twice

**Found by** an independent audit of the fix for recoveries that know nothing of each other.

**How it showed.** One of the two leaders had missed a removal. Each side's next member got the number 325, and one of them stayed unready.

**Cause.** A recovery skipped more numbers the higher its leader's place among the members was. A removal changes that place, and a missed
joining changes where the skip starts.

**Fix.** The place counts removed members too. Each place owns fixed blocks of 32 numbers, and a recovery skips to the next of its leader's.

**Replaced.** The two could still meet in one number, if one admitted over 31 members. [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides never merge, so no numbers are skipped any more.

**Test.** `recover::a_member_that_the_survivor_never_knew_stops_a_recovery_until_it_is_given_up` gives a number twice.
