# A batch of 6 kB could read and rewrite 64 MB

**Found by** a tester of the walls between tenants.

**How it showed.** A hundred batches renewed the expiries of 128 values of 500 kB. Each took 0.19 s to apply, and other tenants' calls with keys failed for 10 s.

**Cause.** Limits and shares counted only a request's bytes. An `expire` read its value twice and wrote it again, and each condition read one too.

**Fix.**

- A batch may look at 4 MiB of values, which is the stated limit for any operation. Each key counts once. Beyond that it gets `body_too_large`, and writes nothing.
- A value that stays the same is not written again.
- A batch that looks at several values takes turns in the log, as a change does, and its tenant rests by the work that it turned out to be. The limit alone would have left a hundred batches 400 MB to read.
- Sets and deletes read the old values for their lengths, and have no such limit: a full service must be able to delete. Each value can be freed only once, so its write has paid for that.

Keeping each value's length in a row of its own would spare those reads. But stored values have no such row, and `equals` would still need the limit.

**Cost.** A new command, as an entry of 0.6.0 must apply without the limit (`KeyValue0_6`). A tenant has up to 32 such batches in one shard's log at once.

**Tests.** `a_batch_looks_at_no_more_values_than_a_read_returns`, the seeded `a_batch_that_frees_nothing_reads_no_more_than_its_limit_and_takes_turns`, and `a_batch_of_any_size_that_0_6_logged_still_takes_effect`.
