# A kill and a start on a full disk made a node give up its sound store

**Found by** an independent audit of the store.

**How it showed.** After `kill -9` within a large commit, a start on a full disk logged "two extents overlap" and set the store
aside. A single node had lost everything.

**Cause.** The first frame of the unfinished record was valid, and named the journal's next extent. A recovery claimed that extent
and freed it again. Making room then put a new manifest there, while the frame still stood. The next recovery claimed both.

**Fix.** A recovery claims a record's extents only once the record has ended.

**Why the simulator missed it.** Its records were small, and `full-disks` cut the power of idle nodes. A torn record of several
frames, a disk that is full at the next start, and no smaller gap for the manifest never came together.

**Cost.** None.

**Tests.** `a_crash_within_a_record_of_several_extents_loses_nothing_on_a_full_disk` in the store. The scenario
`torn-on-full-disk` catches the planted bug `ClaimForTornRecord`.
