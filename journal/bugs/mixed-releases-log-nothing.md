# An upgraded node that was only dialled logged no mismatch of versions

**Found by** an independent audit of the operator's tools.

**How it showed.** The first of three nodes was upgraded alone. It stayed apart, and its log did not say why.

**Cause.** Only the dialer logged the mismatch, and the first node dials nobody. The dialer's line also shared a throttle with
"connection refused".

**Fix.** The one function that compares versions warns, at either end, with a throttle of its own. Only a member gets that far.

**Cost.** None.

**Test.** `whichever_end_meets_another_version_logs_both`.
