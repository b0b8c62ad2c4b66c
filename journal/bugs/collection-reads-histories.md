# Collecting unused uploads read a whole history for each of them

**Found by** an independent audit of bounds.

**How it showed.** A service with 100 large generations had 1,000 uploads that were never deployed. When they came due, other tenants' calls with keys failed for 15 s, on an idle node.

**Cause.** One `Collect` entry reviewed 32 uploads, and decoded the service's history for each.

**Fix.** An entry reads a service's history once, and begins no further service after 256 KiB. Where an entry ends decides its rows, so this is a new
variant, and `Collect0_4` keeps the old bound. The new test found the same mistake in the entry that notes the uploads of version 0.1, which read the current generation for each.

The check whether a full tenant may still roll back also read the whole history, to compare its size with 1 MiB. It now stops there.

**Cost.** None.

**Test.** `a_review_of_unused_code_reads_one_large_history_once`.
