# Receipts that no deletion had ended dropped the next owner's requests

**Found by** the author of the [rule on ownership](../ownership.md), as two expected failures.

**How it showed.** A certificate that came with the former owner's key was acknowledged and not stored, if the domain had been removed before the deletion. So was any keyed order after a deletion in format 5.

**Cause.** Only an erasure voided a certificate's receipts. One in format 5 leaves nothing by which to date a receipt.

**Fix.** Receipts are voided whenever a tenant loses the name. In format 6, a receipt has the number of any deletion. One without a number, for a name that was deleted in format 5, may be either owner's, so its repeat gets `key_reused` with `executed: maybe`.

**Left.** An erasure in format 5 drops the receipts of the operator's changes of generations, as 0.4.0 must apply it alike. A late repeat of one acts on the next owner. The second test expects that failure.

**Test.** `a_deletion_ends_the_receipts_of_a_certificate_whose_domain_was_removed_before` and `a_deletion_before_the_format_is_confirmed_ends_the_tenants_receipts`.

**A tester of the fix** found that the next owner's own repeats got that answer too, and that a test had stopped covering them. In format 5 the leader now follows each such receipt with a command that does nothing, whose own receipt names the ownership (`state/countersign.rs`). Only receipts that 0.4.0 made, or whose countersign a crash or a split has lost, stay in doubt. `a_later_owners_repeats_are_replayed_before_the_format_is_confirmed` shows it.
Another found that a late repeat of the last owner's deploy paid from the next one's quota, as only its entry looked for the trace: `a_late_repeat_of_the_last_owners_deploy_is_charged_to_nobody`.
