# An outcome that 0.3.0 recorded is replayed to any credentials

This bug is open.

**Found by** an independent tester of upgrades.

**How it showed.** One user made a call with a key on 0.3.0. After the upgrade, a second user and a client with no credentials sent the same request with that key, and got the first one's answer.

**Cause.** Such a record says nothing of credentials. The node refuses to replay it only if the answer looks personal, as one with `Set-Cookie` does.

**Why it stays.** Nothing tells the owner from a stranger. So either strangers get the answer, or its owner loses it. We keep the replay. It ends when the record expires.

**Test.** `fingerprint::tests::an_outcome_stored_without_credentials_is_kept_from_strangers` is expected to fail.
