# A start that came too late was billed

**Found by** a tester who compared bills with a record of calls, while cell hosts stalled.

**How it showed.** Bills had 1% to 5% more calls than had run.

**Cause.** A host admits a call to its memory before it sees that the start is too late. The meter billed any ending with memory, by a wildcard arm. The holder then started the call again, or refused it.

**Fix.** `TooLate` and `CodeUnusable` are not billed, and the match names every ending.

**Test.** `a_start_that_is_given_up_or_made_again_is_not_billed`.
