# `node remove` threw away the usage that the node had not reported

**Found by** an independent audit of the operator's tools. The node's last calls were never counted, among them the long ones that the
removal had waited for.

**Cause.** The node said that it was done once it had no calls, and was shut out before its next report.

**Fix.** Once it takes no more calls it reports at once, and is done only when all reports are answered.

**Cost.** While a tenant's shard is down, a removal takes 30 s longer, and that tenant's last usage is then lost.

**Test.** `tenants::usage_outlasts_the_end_of_up_and_the_removal_of_its_node`.
