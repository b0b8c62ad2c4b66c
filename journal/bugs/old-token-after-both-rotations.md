# Credentials from before both rotations brought the old token back

**Found by** an independent audit of the commands. After `rotate certificates` and `rotate token`, a lone node's earlier credentials were
put back. The old token purged a service, and the present one got 401.

**Cause.** The node checked the [record in its data folder](old-token-on-cut-off-node.md) as it checks a peer's. The authority that was put
back had not signed it, so it was dropped.

**Fix.** The node takes its own newer record if that names its cluster. It was verified before it was written, and whoever can write the
data folder has the node anyway. Refusing to start was rejected, as the record tells the right token.

**Cost.** None.

**Test.** `rotation::credentials_from_before_both_rotations_bring_no_old_token_back`.
