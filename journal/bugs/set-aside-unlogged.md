# On a full disk a damaged store was set aside without a word

**Found by** an independent audit of the store.

**How it showed.** The log had `DiskFull`, and then "the store is new". Nothing told the operator, who was asked for room, that
`store.damaged` might be the only copy.

**Cause.** The damage was reported with the result of the open. That open failed for lack of room, and the next found no store.

**Fix.** The node logs `StoreSetAside` with the cause as soon as the file is moved. It costs nothing.

**Test.** `a_damaged_store_on_a_full_disk_is_set_aside_once_and_the_next_waits_for_room` in the store.
