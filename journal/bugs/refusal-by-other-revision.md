# After a recovery, another revision's refusal hid a callee's write

**Found by** an independent audit of [the fix for such refusals](refusal-hides-callees-write.md). Keys whose callees had written lost their records. Their repeats got a recorded refusal
from a canary without `allowed_services`, or after a deploy had shortened `key_retention`. A new key then wrote twice.

**Cause.** Only the revision that the repeat drew was asked whether it has callees, and for how long they keep a key's writes.

**Fix.** Both live revisions are asked, and the longer time counts.

**Open.** A revision that has been replaced is not asked. A holder has only the newest generation, and the recovery may have lost the earlier ones. Doubting every service for the longest
retention that is allowed would end all final refusals of a recovered cluster for that long, after each start of a node. So it was not built.

**Cost.** During a rollout in a recovered cluster, a revision without callees answers `undecided` as the other does.

**Tests.** `nor_is_one_that_meets_a_canary_without_callees`, in the simulator. `a_refusal_by_a_revision_without_callees_tells_nothing_of_a_run_that_was_lost` shows the open case.
