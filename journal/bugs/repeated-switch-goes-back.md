# A late repeat of a switch takes the cluster back

**Found by** an independent tester of the operator's tools.

**How it showed.** `{"step": "switch"}` came again with its key after `--back --prepare`, and all members returned to the old release.

**Cause.** A step has no receipt, and names neither its program nor the order that it follows. By reading, a late `confirm` confirms whatever runs then.

**Fix.** The root keeps a receipt of each of the last 256 steps that had a key, in the entry that gives the order. A repeat gets that order, and gives none.

Format 5 has no such entry, and 0.4.0 itself takes the switch away from it. So a node also refuses a step whose `Torpor-Sent` is over 2 s before it learned the last order. The command sends that date, and takes the node's time from the refusal.

**Open.** A step with no date is taken again if it was first taken before the upgrade from 0.4.0 was confirmed. It has the very bytes of a new step of 0.4.0's command, which must be able to go back.
`a_step_of_an_upgrade_leaves_a_receipt_before_the_format_is_confirmed` is expected to fail.

**Test.** `a_late_repeat_of_a_step_changes_nothing`.
