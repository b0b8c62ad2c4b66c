# A client could forge `Torpor-Caller` by spelling it with an underscore

**Found by** an independent audit that followed up other audits' leads.

**How it showed.** A guest was given a client's `Torpor_Caller`, which WSGI and CGI present exactly like the real header.

**Cause.** Underscores were read as dashes for the headers that name a client's address, and not for Torpor's own. The two lists were in different crates.

**Fix.** `model/removed_headers.rs` has both lists, and reads every sign in a name as a dash, since PHP does so with dots too. It holds for clients' requests and for guests'.

**Cost.** None that is known. Nothing else was tried.

**Tests.** `edge::call::tests::a_guest_gets_only_end_to_end_headers` and `edge::client::tests::a_stranger_claims_nothing`.
