# A backup onto a full disk said to finish an upgrade

**Found by** an independent audit of the operator's tools: "finish any upgrade first: the disk is full".

**Cause.** Every failure to keep a node's code had that advice, which fits only code of another engine.

**Fix.** An error of the disk goes without it.

**Cost.** None.

**Test.** `a_full_disk_is_not_blamed_on_an_upgrade`.
