# A guest's repeat to a deleted callee got `key_reused`

**Found by** the tester that checks a record of clients' requests. It was a regression of this release's fixes, and was never released.

**How it showed.** A guest with a key called another service with a key, and that one was deleted. The same call then got `key_reused`, "under other credentials", in place of its replay.

**Cause.** A caller's claims travel in a header, which the holder takes out as it pins the call. A call with no route is never pinned, so the header counted as a credential. The one other such header, with the request's digest, is taken out where the fingerprint is made.

**Fix.** A call with no route loses the header too, before its key is looked up.

**Test.** `a_caller_with_a_key_gets_its_deleted_callees_outcome`.
