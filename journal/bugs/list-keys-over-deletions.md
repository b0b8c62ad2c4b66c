# One tenant's `list-keys` over deleted keys held every reader of a node

**Found by** an independent audit of bounds.

**How it showed.** A store was used as a queue, with its first 1.2 million keys deleted. One page took 420 ms. Beside 16 clients that listed it, 40% of another tenant's reads missed a deadline of 200 ms.

**Cause.** A query bounds the rows that it finds, and not the deletions that the store passes on the way. Tenants take turns only between reads.

**Fix.** A reader gives any query up after 8,192 deletions, and hands it to one thread for long reads, at which tenants take turns again. That covers lists of
services, tokens and audit entries as well.

We did not return a short page with a cursor. A guest that takes the first key of its queue would have found it empty, and joining such pages would have
broken the promise that a page is of one moment.

**Cost.** One more thread. Long reads wait for each other.

**Test.** `a_brief_read_gives_up_over_many_deletions_and_never_answers_with_less`.
