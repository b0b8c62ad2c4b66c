# Before an upgrade was confirmed, a prompt repeat got `key_reused`

**Found by** the tester that checks a record of clients' requests. It was a regression of [the countersigns](next-owners-certificate-is-dropped.md), and was never released.

**How it showed.** A name's second owner sent one write with one key to two nodes at once. In 68 of 100 pairs, one got `key_reused` with `executed: maybe`.

**Cause.** A countersign is proposed once its entry is applied. A repeat that was in the log by then found the receipt without it, and so took it for one of 0.4.0.

**Fix.** A node that gets that answer asks once more, and its command then comes behind the countersign. The read before a new domain looks at a receipt too, so it waits for the countersigns that are under way.

**Cost.** A receipt that really is in doubt costs a second entry.

**Test.** `a_repeat_that_overtakes_its_countersign_is_replayed`, in the simulator.

**Since 0.6.0** [no countersign is written](../one-format.md), so that fix is gone. The test is now `a_second_owners_repeat_that_races_its_first_attempt_is_replayed`.
