# One running job stopped a shard's schedules after the clocks were put right

**Found by** a tester who checked records of real nodes against the promises.

**How it showed.** A clock was three hours ahead for 4 s, which started an hourly job of 40 s. No tenant's schedule fired until that ended. One that was deployed meanwhile had 32 ticks that were neither fired nor missed.

**Cause.** A tick counts as claimed while it lies behind the cursor. A rewind took the cursor back, so it had to wait until no claim was open. A schedule that was added meanwhile started at the cursor, in the
wrong future, and the rewind took it back only to the rewind's own time.

**Fix.** The cursor never goes back. A rewind adds to a shift between wall time and places in the index. Open claims stay behind the cursor, and no place is used twice, so renewing, expiring and giving back claims work as before.
A schedule with an open claim notes the rewind in its row, and follows when the claim ends. One that has had no tick yet goes back to its deploy.

**Not chosen.** Marking claims in their rows. A new leader finds inherited claims by their range in the index, and would have needed a second index.

**Cost.** About 20 bytes in each schedule's row after a rewind. A schedule's first rewind reads the generation that added it.

**Tests.** `an_open_claim_outlasts_a_rewind_and_its_schedule_follows_however_it_ends`, `a_schedule_added_just_before_a_rewind_has_every_tick_since`, and in the simulator `a_long_firing_holds_no_schedule_in_a_wrong_future`.
`entries_of_format_5_apply_as_they_did` has a digest of rows that the code of 0.4.0 gives too.

**Formats.** Claims, rewinds and resumptions are new kinds of entry in store format 6. Until an upgrade from 0.4.0 is confirmed, leaders log the old kinds, which keep this bug.
