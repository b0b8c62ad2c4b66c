# A denial wrote a URL's password to the log

**Found by** an independent audit of clients and connectors. A secret URL with `user:password@` was denied, and the reason quoted it, and blamed a host that was granted.

**Cause.** The reason quotes the whole authority, which is only a part of the secret, so the mask missed it.

**Fix.** The cell host denies such a URL itself, says why, and quotes nothing.

**Test.** `outbound::a_request_needs_no_path_and_may_hold_no_password`.
