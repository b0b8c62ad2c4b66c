# A restored key replayed a success whose write was absent

**Found by** an independent audit of the operator's tools.

**How it showed.** A backup took longer than a service's `key_retention`. After the restore, a quarter of the replayed successes
had no write.

**Cause.** Only the last pass of a backup doubted the keys that ended meanwhile. It could not find those that had expired by then,
although the pass before had copied them.

**Fix.** The pass that copies rows doubts such outcomes too. Backups that were made before stay as they are.

**What we nearly got wrong.** A restore refunded an amended key by the size of its row, which is no longer what it was charged.
It now goes by the expiry row.

**Cost.** None.

**Test.** `a_key_that_ends_during_a_backup_is_lost_even_if_it_expires_before_the_last_pass`.
