# Readers of a log took a node past its memory

**Found by** an independent audit of [the fix for short pages](log-tail-silently-short.md), which had doubled it. Forty readers of lines with control characters took a node of 512 MiB to 1,216 MiB. Readers of a history reached 470 MiB.

**Cause.** A page is bounded by its items, and JSON takes six bytes for a control character. Nothing counted the lines while they were gathered. The listener counts a finished answer, but closes connections only a little later.

**Fix.** Readers of logs share 2,500 lines while their pages are made. Any read whose answer has 1 MiB takes room among the control listener's bodies until it is written, or is refused.

**What failed.** With the first part alone, the test's node still reached 466 MiB.

**Cost.** A tenant has two full pages of logs under way at a node. Beside a frozen node, each takes a second.

**Test.** `logs::many_readers_of_large_pages_keep_a_node_within_its_memory`.
