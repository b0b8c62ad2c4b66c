# A late repeat of a switch takes the cluster back

**Found by** an independent tester of the operator's tools.

**How it showed.** `{"step": "switch"}` came again with its key after `--back --prepare`, and all members returned to the old release.

**Cause.** A step has no receipt, and names neither its program nor the order that it follows. By reading, a late `confirm` confirms whatever runs then.

**Open.** No fix was tried. The root needs a receipt for each step, and cannot store a new kind of row until the format is confirmed. `known_issue_a_late_repeat_of_a_switch_takes_the_cluster_back` is expected to fail.
