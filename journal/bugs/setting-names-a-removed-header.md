# `credential_headers` and `sticky_header` accepted headers that the node removes

**Found by** independent audits of the clients and of the state, separately.

**How it showed.** With `X-Real-IP` in either setting, the deploy succeeded and the setting did nothing. One value went to both sides of a canary, and any client got
another's recorded answer, even with another `Authorization`.

**Cause.** The check of a revision knew only `Host` and `Torpor-*`. The edge had two longer lists of its own.

**Fix.** The check uses the edge's lists, and its error points to `X-Forwarded-For`. A stored revision with such a name goes by the header that replaces it. Whether
`X-Forwarded-User` arrives depends on the node's proxies, so no deploy can tell. If a request lacks a named header that the node may have removed, the default credentials count as well.

**Cost.** Such a manifest must be corrected before its next deploy.

**Tests.** `generation::tests::a_setting_cannot_name_a_header_that_the_node_removes`, `…a_stored_sticky_header_…`, and
`fingerprint::tests::a_named_header_that_the_node_removed_opens_an_outcome_to_nobody`.
