# Ending `torpor up` threw away unreported usage

**Found by** an independent audit of the operator's tools. None of 50 calls from just before the end was counted.

**Cause.** `up` removes its nodes' witnesses in memory, and the journals of usage went with them.

**Fix.** It moves the journals into the cluster's folder, and back at its next start. We first left them in memory, where nothing would
have removed them for as long as the folder was there.

Our first version could leave half a file, which [billed calls twice](cut-usage-journal-bills-twice.md).

**Cost.** One small file for each node.

**Tests.** `tenants::usage_outlasts_the_end_of_up_and_the_removal_of_its_node`, and
`a_journal_that_is_moved_only_in_part_is_not_there` in the store.
