# A late repeat of a switch takes the cluster back

**Found by** an independent tester of the operator's tools.

**How it showed.** `{"step": "switch"}` came again with its key after `--back --prepare`, and all members returned to the old release.

**Cause.** A step has no receipt, and names neither its program nor the order that it follows. By reading, a late `confirm` confirms whatever runs then.

**Fix.** The root keeps a receipt of each of the last 256 steps that had a key, in the entry that gives the order. A repeat gets that order, and gives none.

Format 5 has no such entry, and 0.4.0 itself takes the switch away from it. So a node also refuses a step whose `Torpor-Sent` is over 2 s before it learned the last order. The command sends that date, and takes the node's time from the refusal.

**Since 0.6.0** [every step with a key leaves a receipt](../one-format.md). One that an unconfirmed 0.5.0 took has none, but no switch can lead back to a program that cannot read the stores.

**Test.** `a_late_repeat_of_a_step_changes_nothing`.
