# An outcome that 0.3.0 recorded is replayed to any credentials

This bug is open.

**Found by** an independent tester of upgrades.

**How it showed.** One user made a call with a key on 0.3.0. After the upgrade, a second user and a client with no credentials sent the same request with that key, and got the first one's answer.

**Cause.** Such a record says nothing of credentials. The node refuses to replay it only if the answer looks personal, as one with `Set-Cookie` does.

**Why it stays.** The record has only a digest of the method, the target and the body. An owner who sent no credentials and a stranger who leaves them out send the same bytes
and meet the same record. So either strangers get the answer, or its owner loses it.

**What was weighed.** `key_reused` for every such success leaks nothing and gives no second outcome. But it takes their answers from the clients that retry across the upgrade, to whom
the changelog promises them, and the tests of released stores demand those replays. Refusing only requests that carry credentials stops no stranger, who can leave them out.
0.3.0 gave the same answer to the same stranger, and that ends when the record expires.

**Test.** `fingerprint::tests::an_outcome_stored_without_credentials_is_kept_from_strangers` is expected to fail.
