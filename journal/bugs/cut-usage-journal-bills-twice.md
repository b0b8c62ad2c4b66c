# `torpor up` on a nearly full disk billed calls twice

**Found by** an independent audit of [the fix that keeps usage over the end of `up`](up-loses-usage.md), before it was released. 600 calls were counted as about 880.

**Cause.** The journal was written under its final name, and a write that failed left its first part. That part had the calls, and lacked the reports that had covered them.

**Fix.** It is written under another name, and renamed once it is whole.

**Cost.** A journal that does not fit is lost.

**Test.** `a_journal_that_is_moved_only_in_part_is_not_there` in the store.
