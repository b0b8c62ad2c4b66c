# One pack that could not be emptied kept all later ones

**Found by** a developer, who followed a lead from an earlier reading of the code.

**How it showed.** On a full ext4, two of six packs had hard links, and the other four were three quarters garbage. Every collection after `torpor prune` failed with "the disk is full", and 91 of
95 MiB stayed.

**Cause.** A collection empties packs in a fixed order, and returned at the first failure. A pack [that has to wait](full-disk-cannot-collect.md) was first again each time. The order, emptiest first,
also held only within one batch of packs, and a pack that stayed was counted as freed.

**Fix.** It tries all packs, emptiest first, and then reports the first failure. The room that the others free lets the next collection empty that pack too.

**Cost.** On a disk where none can be emptied, each collection makes one attempt for each pack.

**Test.** `a_pack_that_cannot_be_emptied_holds_up_no_other` in the packs.
