# One flipped bit in a part's header made collection delete its files

**Found by** an independent audit. Another found that a passing read error left sound files lost for good, which stopped all backups.

**How it showed.** On a single node, 40 files were served after the flip, and gone after the next scrub and collection.

**Cause.** Compaction dropped the slot of a condemned record that it could not read, and deleted the pack. The repair made components again from what was left, but not files.

**Fix.** Compaction corrects a flipped bit as it moves a record. A pack stays while a record that is kept cannot be read from it, with or without a slot.
The repair seals parts and listings again from their uploaded bytes, after checking their digests.

**Cost.** Such a pack keeps its room until the record is replaced or pruned.

**Tests.** `no_collection_deletes_what_lies_behind_a_damaged_header` in the packs, and `the_only_copy_of_a_part_is_made_whole_after_a_bit_of_its_header_flips`.

**More than one bit.** Such a header was not mended, so the only copy stayed lost although its bytes were whole. Now the slot says where the record lies, and its own directory or its zstd frames say
how it is divided. A service is tried on every base, as only its header named one. What comes of that must have the upload's digest, and is compiled or sealed again.
A search through all bases that fails takes at most 1% of the time. Trying all pairs of flipped bits was passed over, as a bad write destroys more.
Tests: `an_upload_is_read_from_behind_a_destroyed_header`, `the_only_copy_of_a_service_an_engine_or_a_base_outlives_its_header` and `the_only_copy_of_a_part_is_made_whole_after_many_bits_of_its_header_flip`.

A tester of that fix found that a new index, as after each upgrade, dropped the slot. It now keeps the old seed and takes such slots over:
`the_index_for_another_engine_still_knows_the_record_behind_a_destroyed_header`. If the index is lost together with the header, nothing says where the record ends or what its name was.
