# A replaced operator's token could order a recovery

**Found by** an independent tester of the operator's tools. A node's credentials were put back to before a rotation, and it started while
cut off. The old token recovered the cluster from it, which undid a deploy.

**Cause.** The node's only record of the token lay in its credentials.

**Fix.** It keeps a signed copy in its data folder, and takes the newer of the two.

That does not help if both are put back: such a node is in every way the one from before the rotation. Asking for the authority's signature
on a recovery would close that too, but then nobody could recover a restarted survivor with the token alone.

**Cost.** One small file.

**Test.** `rotation::credentials_that_are_put_back_bring_no_old_token_back_with_no_peer_to_ask`.
