# An interrupted rotation and a lost node locked the operator out

**Found by** an independent audit of the operator's tools. `rotate token` was interrupted, and then a node was lost. The rotation asked for
that node's removal, and `node remove` got 401 and asked for the rotation.

**Cause.** The members had the new token, and the cluster file got it only at the end of the rotation.

**Fix.** A rotation that finds the new token at any member writes it into the cluster file, even if it cannot go on. It tries the old one
from the secrets for the others. Writing it after the first member's answer would have left a moment in which an interruption does the same.
A file whose token is not that of the secrets is left alone, since they may be an old copy.

**Cost.** None.

**Test.** `rotation::a_member_that_is_lost_during_a_rotation_of_the_token_can_be_removed` and
`rotation::a_rotation_that_cannot_go_on_leaves_a_later_token_in_the_cluster_file`.
