# A replaced operator's token could order a recovery

**Found by** an independent audit of the operator's tools. A node's credentials were put back to before a rotation, and it started while
cut off. The old token recovered the cluster from it, which undid a deploy.

**Cause.** The node's only record of the token lay in its credentials.

**Fix.** It keeps a signed copy in its data folder and one beside its witness, and takes the newest of the three. The second copy came
later, for a volume that holds both data and credentials. It counts only with the signature of a trusted authority.

**Left.** If all three are put back and no member can be reached, the node is in every way the one from before the rotation, which must take
that token. So no rule at the node can refuse it, unless it also refuses the right token of every survivor that restarts alone. Those are
the nodes that an operator must recover from. Asking for the authority's signature on a recovery has that price too, for anyone who has only the token.

**Since then** a recovery does [need that signature](../recovery-notice.md), so the old token can no longer order one.

**Cost.** Two small files.

**Tests.** `rotation::credentials_that_are_put_back_bring_no_old_token_back_with_no_peer_to_ask` and `recover::the_operators_token_alone_recovers_nothing`.
