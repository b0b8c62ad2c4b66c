# A rollback took "the old secrets" from before the last canary

**Found by** an independent audit of the replicated state.

**How it showed.** Revision A got a secret while B was its canary. B was promoted, and the secret deleted. A rollback to A then did not name it in
`missing_secrets`, and `--with-secrets` did not bring it back.

**Cause.** So that the history names a generation in which A had every call, a bare rollback swapped A's last generation for its last one without a canary. The secrets were read from that.

**Fix.** It swaps only if both have the same secrets. Entries of build 5cd6a74 apply as they did.

**Cost.** In that case the history names a generation that had a canary, though only its stable revision comes back.

**Test.** `a_bare_rollback_goes_by_the_secrets_that_the_revision_had_last`.
