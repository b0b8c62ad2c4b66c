# A node with no free block could not free its own garbage

**Found by** an independent audit of the store.

**How it showed.** On a full ext4, every collection after `torpor prune` failed with "No space left on device", and 95 MiB stayed.

**Cause.** A pack goes only after a new checkpoint is written, and after what is in use has moved. Both need room. A failed checkpoint
also wrote recent slots again, which brought back what had just been dropped.

**Fix.** A collection that finds the disk full borrows what it needs from the store's spare, of which the store keeps a quarter. A
checkpoint that fails for lack of room casts no doubt on the index.

**Cost.** The spare is smaller for up to 2 s. A pack can have more in use than can be lent, which at first waited for the operator. It is now emptied from its
end, 4 MiB at a time, and cut shorter after each step, which takes a checkpoint each.

**Tests.** `a_collection_on_a_full_disk_borrows_the_room_that_it_needs` and `a_pack_that_is_larger_than_what_a_full_disk_can_lend_is_emptied_from_its_end` in the packs, and
`the_spare_is_lent_in_part_and_taken_again` in the store.

**What the cutting broke.** An independent audit kept a backup with `cp -al`, and made the next on a short disk. Its collection cut a pack that the kept copy shared, which then
no longer restored. A pack with several links is now never cut, as `a_pack_that_a_copy_links_to_is_never_cut` shows.

**Records that are larger than the loan.** A record must be whole somewhere at every moment, so it cannot move in pieces. But the garbage around it need not wait for it. If no loan suffices,
the collection punches holes where the pack's dropped records were, which takes no room. Their headers stay for walks, and a new index verifies what lies behind a hole.
Tests: `a_full_disk_frees_a_pack_with_a_record_that_is_larger_than_the_loan` and `a_disk_on_which_nothing_can_move_still_gets_the_room_of_dropped_records`.

**A limit.** The blocks of a pack with another link belong to that copy too. No design can free them without destroying it, so the collection [passes over](stuck-pack-stops-collection.md) such a pack.
