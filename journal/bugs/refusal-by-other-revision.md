# After a recovery, another revision's refusal hid a callee's write

**Found by** an independent audit of [the fix for such refusals](refusal-hides-callees-write.md). Keys whose callees had written lost their records. Their repeats got a recorded refusal
from a canary without `allowed_services`, or after a deploy had shortened `key_retention`. A new key then wrote twice.

**Cause.** Only the revision that the repeat drew was asked whether it has callees, and for how long they keep a key's writes.

**Fix.** Both live revisions are asked, and the longer time counts.

**Second fix.** That left out revisions that had been replaced. A change that gives up callees, or shortens their limits, now leaves a row with the former limits until their keys have expired, and the route carries it.
Doubting every service for the longest retention would have ended all final refusals of a recovered cluster for that long, after each start of a node. A revision that the recovery itself has lost leaves nothing to ask.

**Cost.** In a recovered cluster, a revision without callees answers `undecided` as the other would. Reading a cold route takes one more lookup.

**Tests.** `nor_is_one_that_meets_a_canary_without_callees` and `nor_is_one_whose_service_has_given_up_its_callees`, in the simulator.
