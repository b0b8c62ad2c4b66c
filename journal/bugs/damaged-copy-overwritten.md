# A store that was set aside was overwritten with an empty one

**Found by** an independent audit of the store, by reading; a second audit showed it.

**How it showed.** On a full disk a node set its damaged store aside and failed to make a new one. Its next start took the
16 KiB of zeros for damage too, and renamed them over `store.damaged`, the only copy of the data.

**Cause.** A new store was made in place, so a failure left half of one. And setting aside always used the same name.

**Fix.** A new store is made as a draft, and renamed once it is whole. Without room for it the node waits, as for any write.
A store is set aside under the first free name: `store.damaged`, `store.damaged.2` and so on.

**Cost.** Each damaged store keeps its room until the operator removes it.

**Tests.** `a_store_that_was_set_aside_is_never_overwritten` and
`a_damaged_store_on_a_full_disk_is_set_aside_once_and_the_next_waits_for_room` in the store.
