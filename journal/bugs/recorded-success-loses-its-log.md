# A recorded success had no log and no usage

**Found by** a tester who followed up leads. A holder heard nothing from a key's ledger for 4 s, and the guest had answered with 12 kB.

**Cause.** The claim carried the outcome and was committed, but its answer was lost, so the holder withdrew it. A withdrawal fetched no record of over 8 KiB. So the holder never learned that the record was its own, and discarded the run as a duplicate's.
After a longer cut the same happened at any size, as a parked withdrawal gave its run up.

**Fix.** One function decides whether a record is forgone, and never does so for a call that has carried a result. A parked withdrawal keeps such a run tentative, and confirms or discards it by the answer.

**Cost.** Such a run's lines stay in memory, within the bound for tentative runs, until the ledger answers or an hour has passed.

**Tests.** `claims::tests::a_run_is_logged_if_its_claim_recorded_it_and_the_answer_was_lost`, in the simulator.
