# Two rival recoveries still gave one number twice

**Found by** an independent tester of the fix for recoveries that know nothing of each other.

**How it showed.** One of the two leaders had missed a removal. Each side's next member got the number 325, and one of them stayed unready.

**Cause.** A recovery skipped more numbers the higher its leader's place among the members was. A removal changes that place, and a missed
joining changes where the skip starts.

**Fix.** The place counts removed members too. Each place owns fixed blocks of 32 numbers, and a recovery skips to the next of its leader's.

**What remains.** The two can still meet in one number if one admits over 31 members, or if their leaders' places are a multiple of 16 apart.
Nodes that know nothing of each other cannot share 65,536 numbers without some such limit.

**Cost.** A recovery of the root skips about 512 numbers, so they last for about 125 recoveries.

**Tests.** `two_recoveries_that_know_nothing_of_each_other_give_different_numbers`. `they_do_also_if_one_admits_many_members` is expected to fail.
