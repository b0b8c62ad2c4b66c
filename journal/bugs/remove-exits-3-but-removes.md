# `node remove` exited 3 after the removal, or waited for ever

**Found by** an independent audit of the operator's tools. It was run against the member that it removed.

**Cause.** The wait made a new client from the cluster file, which no longer listed that server, and its errors counted as refusals. Without
a file it asked a node that is shut out before it hears of that.

**Fix.** The wait asks the file's other nodes. Any error in it is exit 5, by [the one rule](made-but-exit-1.md). If only the member itself
can be asked, and it has heard no other for 10 s, the wait ends with 5 too. A refusal beforehand was rejected, since a balancer may lead to
that member by chance.

**Cost.** None.

**Test.** `client::a_member_is_removed_through_itself` and `client::a_removal_that_was_ordered_and_cannot_be_watched_exits_5`.
