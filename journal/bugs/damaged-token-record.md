# A damaged record of the operator's token was believed

**Found by** an independent audit of the operator's tools, by reading [an earlier fix](old-token-after-both-rotations.md). With credentials
that were put back, and a changed digit in the data folder's record, the node refused the right token.

**Cause.** That fix stopped checking the record's signature, as old credentials cannot. Nothing else showed damage.

**Fix.** Both copies of the record carry a checksum. One that fails it counts as absent, and is written again.

**Cost.** None.

**Test.** `rotation::a_damaged_record_of_the_token_is_not_believed`.
