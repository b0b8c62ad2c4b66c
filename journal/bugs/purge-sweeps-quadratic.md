# Freeing a purged store took time in the square of its keys

**Found by** two independent audits, of load and of the replicated state.

**How it showed.** After `delete --purge` of 3 million small keys, every replica's apply thread was busy for 14 minutes, and other tenants' calls with keys missed their deadlines.

**Cause.** Each sweep freed about 1,000 keys, and scanned from the service's first key, over the deletions of all sweeps before it.

**Fix.** The row that marks the erased data keeps the last key that was freed. A second purge keeps that place, and a later one starts at its own epoch.
`Sweep0_4` writes no such place, so old entries give the old rows.

A deploy had the same mistake: to find the generations beyond the history's bound, it scanned over all that were ever dropped. All readers of a
history now go from number to number (`catalog::History`), and scan only where a recovery can have left a gap.

**Left.** A sweep still passes once over keys that the guest itself had deleted, and that the store has not merged away: about 0.35 s for each million.

**Tests.** `no_sweep_passes_over_what_earlier_ones_deleted` and `nothing_passes_over_the_generations_that_were_dropped`.
