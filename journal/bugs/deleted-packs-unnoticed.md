# A node whose packs were deleted while it ran never repaired itself

**Found by** an independent audit of the store.

**How it showed.** After `code/packs` was removed, every store failed and the node stayed unready. With one older pack removed,
every later collection failed.

**Cause.** The writer noticed only the deletion of the index and of the pack that it was writing.

**Fix.** Each checkpoint, so every 2 s, looks whether all packs are there, and makes the index again if not. A new pack makes its folder.

**Cost.** One `stat` for each pack every 2 s.

**Tests.** `a_folder_of_packs_that_is_deleted_before_the_first_write_is_made_again` in the packs, and the test of the missing engine.
