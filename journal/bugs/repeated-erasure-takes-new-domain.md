# An erasure that was repeated after a recovery took the next owner's new domain

**Found by** a reading of the code, and shown by a tester: 5 of 9 domains that the operator added after a recovery were gone within 20 s.

**Cause.** Tokens, uploads and deploys waited for that erasure, and a binding with the operator's token did not. The erasure looks for a domain's service in the domain's shard, so it could not spare it.

**Fix.** A binding waits too, and gets `shard_unavailable`. The recovered shard also learns of the deletion before it takes any command.

**Cost.** In a cluster that was ever recovered or restored, a binding needs the tenant's shard, as a deploy does.

**Test.** The scenario `recovered-outcomes` adds domains throughout the recovery, and each that was acknowledged must stay.
