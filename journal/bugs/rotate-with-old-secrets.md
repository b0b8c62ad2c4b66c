# A rotation with an old copy of the secrets locked the operator out

**Found by** an independent audit of the operator's tools. It overwrote `ca.pem` before the first node refused its signature. `node invite`
with that copy admitted a member that nobody would trust.

**Cause.** Both compared only the cluster's ID.

**Fix.** A node shows the authorities that it trusts, and both commands refuse before anything changes unless theirs is among them.

**Cost.** One more request for an invitation.

**Test.** `rotation::secrets_from_before_a_rotation_change_nothing`.
