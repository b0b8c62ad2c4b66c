# One failed read of the index deleted live code, and ruined kept backups

**Found by** a tester of the operator's tools, who made one `pread` give EIO. `backup --keep` exited with 0, and no kept backup passed its check. 0.4.0 has it too.

**Cause.** `Index::get` gave `None` for an error. Compaction took that for a replaced slot, left the record behind, and deleted its pack.

**Fix.** `Index::get` returns the error. So do the four other places that wrote a slot on its answer: a start's replay, the search, the note of an absent record, and the slots of a new one.

**Test.** `collect::tests::a_failed_read_of_the_index_deletes_no_pack`, which lost its record without the fix.
