# Repeats of one key took every replica past its memory

**Found by** an independent audit of load and limits.

**How it showed.** One call with a key had an answer of 1 MB. When 3,000 clients repeated it at once, three nodes of 512 MiB all passed their
memory, and again at each start. A replica that merely caught up with 3,000 such repeats took 2.9 GB.

**Cause.** Each repeat is a log entry of 200 bytes, and its result was a copy of the whole outcome, on followers too. A write applied all that was
committed and kept every result, as did the journal's replay. Only counts bounded any of it.

**Fix.** Three bounds in bytes:

- An entry or a query about a key returns a record only if that is at most 8 KiB larger than the ask. Otherwise it returns the size. The asker then
  waits for room among 16 MiB that tenants share, and reads the record (`asks/large_outcomes.rs`). This covers a repeat, a late `Finish`,
  a duplicate that waits, and `GET S/calls/{key}`.
- Each entry reports the bytes that it read and wrote (`state/work.rs`), and a write stops applying a group's entries at 1 MiB of that. So no
  kind of result can pile up, such as the generations of many rollbacks, and the other groups get their turns.
- The journal's replay keeps no results.

We first meant to refuse a repeat that finds no room, as key-value reads do. That would have failed fifty duplicates of one large answer on an idle cluster.

**Cost.** Replaying an outcome of over 8 KiB takes one more round trip to its leader. Rows and stored entries are unchanged.

**Tests.** `a_replica_catches_up_with_many_replays_of_a_large_outcome` on real processes, `a_small_ask_about_a_large_outcome_gets_only_its_size`, and
the store's `a_write_stops_applying_at_its_bound_and_a_restart_repeats_only_that_much`.
