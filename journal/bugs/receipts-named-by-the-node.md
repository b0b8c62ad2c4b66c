# A repeat with its key moved a domain back, and turned ACME on again

**Found by** a tester of tenants, with plain use.

**Cause.** Each receipt's name held something that the node had added. For a domain that was whether it had checked a proof, and a repeat needed none. For ACME it was the account's new private key.

**Fix.** Both are named by what the client sent. The attempt without a proof would then leave its rejection for the attempt with one. So a binding with a key first asks, and logs nothing if it lacks the proof.
That question also finds the receipts that 0.4.0 made under the other name.

**Cost.** One more round trip for a binding with a key. A repeated `PUT /v1/cluster/acme` answers with the present account, as its receipt does not hold the first.

**Tests.** `a_binding_that_needed_a_proof_is_not_made_again_once_it_needs_none` and `late_orders::a_repeated_request_does_not_turn_acme_on_again`.
