# A call that waited through a recovery got a recorded refusal

**Found by** an independent audit of [the fix for such refusals](refusal-hides-callees-write.md). Keys whose callees had written lost their records, and were sent again while their ledger was down. Their holder was
paused through the recovery. All 12 got a recorded `route_unavailable`, and a new key wrote twice.

**Cause.** Whether callees are in doubt was decided when the call came, which was before its holder knew of the recovery.

**Fix.** It is decided again when the outcome is recorded. Claims that are still being sent when a node learns of a recovery lose the refusal that they carry. That was found by reading, and no test shows it.

**What did not show it.** Full cells, with clients that send their keys again all through the recovery.

**Cost.** None outside a recovery.

**Test.** `nor_is_one_whose_holder_is_frozen_during_the_recovery`, in the simulator.
