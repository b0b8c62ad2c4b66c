# A call whose date was in doubt got more than its timeout, or was refused

**Found by** the random seed 32008549 as `TimeoutIgnored`, and by reading for an earlier seed of that kind whose trace was gone.

**Cause.** A call that may have come later than it is dated gets that much more time. Two things overstated that doubt.

- A holder cannot date a call before its machine's boot. It dated it at the boot, and still added all of the doubt.
- An entry added its own pause each time that it sent a call. One that a holder had sent back counted it twice, and could be refused as undated.

**Fix.** The holder takes off the doubt what it adds to the date. The entry remembers what it has added.

**Cost.** None.

**Tests.** `a_call_from_before_its_holders_boot_gets_no_more_than_its_timeout`, `a_pause_of_its_entry_counts_once_for_a_call_that_is_sent_back`.
