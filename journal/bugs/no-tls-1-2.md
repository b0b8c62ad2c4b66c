# TLS 1.2 was promised and absent

**Found by** an independent audit of guests. Both listeners refused a client that had only TLS 1.2, and every outbound request to such a server failed
with `TLS-protocol-error`.

**Cause.** Three crates each named `rustls` without its default features, and none added `tls12`. "The safe default versions" then means 1.3 alone. Every
test used the same library on both sides, so they agreed on 1.3.

**Fix.** The workspace names `rustls` and `tokio-rustls` once, with `tls12`. Links between members still take only 1.3. It costs nothing.

**Tests.** `tls::both_listeners_take_tls_1_2`, and `outbound::a_server_may_have_only_tls_1_2`. Without the feature they do not compile.
