# An outcome that 0.3.0 recorded was replayed to any credentials

**Found by** an independent audit of upgrades.

**How it showed.** One user made a call with a key on 0.3.0. After the upgrade, a second user and a client with no credentials sent the same request with that key, and got the first one's answer.

**Cause.** Such a record says nothing of credentials. The node refused to replay it only if the answer looked personal, as one with `Set-Cookie` does.

**Options.** The record has only a digest of the method, the target and the body. An owner who sent no credentials and a stranger who leaves them out send the same bytes
and meet the same record. So either strangers get the answer, or its owner loses it. Refusing only requests that carry credentials stops no stranger. We first kept the replays, since
0.3.0 had given the same answer to the same stranger. That was the wrong choice: a leak cannot be undone, and an owner can still ask the tenant.

**Fix.** Every repeat of such a success gets `key_reused`, and the guess at what is personal is gone. Failures and refusals are replayed as before.

**Cost.** A client that repeats across that one upgrade learns that its key ran, but not the answer.

**Tests.** `fingerprint::tests::an_answer_stored_without_credentials_is_given_to_nobody`, and `assert_answer` in the tests of released stores.
