# Receipts that no deletion had ended dropped the next owner's requests

**Found by** the author of the [rule on ownership](../ownership.md), as two expected failures.

**How it showed.** A certificate that came with the former owner's key was acknowledged and not stored, if the domain had been removed before the deletion. So was any keyed order after a deletion in format 5.

**Cause.** Only an erasure voided a certificate's receipts. One in format 5 leaves nothing by which to date a receipt.

**Fix.** Receipts are voided whenever a tenant loses the name. In format 6, a receipt has the number of any deletion. One without a number, for a name that was deleted in format 5, may be either owner's, so its repeat gets `key_reused` with `executed: maybe`.

**Test.** `a_deletion_ends_the_receipts_of_a_certificate_whose_domain_was_removed_before` and `a_deletion_before_the_format_is_confirmed_ends_the_tenants_receipts`.

**A tester of the fix** found that the next owner's own repeats got that answer too, and that a test had stopped covering them. In format 5 the leader now follows each such receipt with a command that does nothing, whose own receipt names the ownership. Only receipts that 0.4.0 made, or whose countersign a crash has lost, stay in doubt. `a_later_owners_repeats_are_replayed_before_the_format_is_confirmed` shows it.
Another found that a late repeat of the last owner's deploy paid from the next one's quota, as only its entry looked for the trace: `a_late_repeat_of_the_last_owners_deploy_is_charged_to_nobody`.

**The operator's changes.** An erasure in format 5 drops their receipts, as 0.4.0 must apply it alike, so a late repeat acted on the next owner. The leader now follows the erasure with a countersign for each.
An entry of that format cannot look at those, so until the confirmation the node that takes an operator's change asks its shard first. That costs one read for each such change, and one entry for each dropped receipt.

**Receipts of 0.4.0.** A tester's repeat of a request that 0.4.0 had answered got `key_reused`, as the name had once been deleted. No row dates such a receipt or that deletion. But if what the request asks for is in effect, a replay is right for either owner, so it is now replayed.
`what_version_0_4_did_for_a_later_owner_is_replayed` and `what_version_0_4_did_for_an_earlier_owner_is_not_acknowledged_undone` show both sides.

**Two testers of that** lost countersigns in a split and in a restore, as they lay under a tenant's hash and not with what they were about. Format 5 has no entry that does nothing under a service's hash.
So they now all lie under one hash, whose receipts every successor gets: `a_split_keeps_what_tells_the_owners_receipts_apart`.

**Since 0.6.0** [nothing writes format 5](../one-format.md), and countersigns are only read. For 24 hours after the migration, the operator's keyed change for such a name must show that it was sent later.
That also covers an erasure that 0.4.0 led, and lost countersigns: `what_release_0_4_did_for_an_earlier_owner_is_neither_acknowledged_nor_done_again`.
A receipt of 0.4.0 whose effect has been overwritten, or that is about a certificate, gets `key_reused` until it ends. No row says whose it is.
