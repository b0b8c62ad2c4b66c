# The next backup destroyed a copy that was made with hard links

**Found by** an independent audit of the operator's tools. A backup was kept with `cp -al`. After one more backup into the first folder,
the copy's restore failed, as if its code were damaged.

**Cause.** The index of code is changed in place, so the copy's index came to name packs that only the first folder had. A restore
trusted the index, so one flipped bit in it also barred a backup whose code was sound.

**Fix.** A backup first gives its index a file of its own, if that has other links. A restore that cannot read a record makes a new index
in a temporary folder, which also saves the copies that earlier releases have spoiled.

**Cost.** One copy of the index after each linked copy. A restore of damaged code reads all packs before it fails.

**Test.** `backup::a_copy_by_hard_links_is_not_changed_and_a_restore_needs_no_index`.
