# Damage to the index alone made a node delete sound code

**Found by** an independent audit of the store.

**How it showed.** With two pages of `code/index` zeroed, a single node started, failed those services, and then collected their
pack. Deleting the index afterwards brought nothing back.

**Cause.** A damaged or zeroed slot looks like that of a record which was dropped. Compaction counted what was in use from the index
alone. Two siblings did the same harm: a new index stopped at a pack's first damaged header, and a start deleted any pack that its
checkpoint did not list, also one that an operator had put back.

**Fix.** Before a pack is deleted, its headers are read, and each record that is named or needed gets its slot again. Code that no peer
gives is searched for in the packs, for a call, a read, a backup and repair. A walk passes a header with one flipped bit, or goes on from
where the old index knows a record. It never looks for headers, because a tenant's bytes can look like one. So a pack that cannot be
walked to its end is kept for as long as named code is missing.

Marking empty slots would have shown a zeroed page at once, but needs a new format, and shows no page that is merely stale.

**Cost.** A collection reads the headers of the packs that it deletes. A search reads all headers, in at most a hundredth of the time.

**Tests.** `lost_slots.rs` in the packs' tests flips a bit in every slot and zeroes every page.
`code_whose_slot_is_lost_is_found_for_a_call_a_read_and_a_backup` in the server.
