# A gRPC error to a call with a key came as a plain 200

**Found by** a reviewer of the manual.

**Cause.** Only a stream had a place for trailers. Calls with a key, and small requests with a length, travel whole even to a streaming service.

**Fix.** A whole body's trailers travel among its headers, as `torpor-trailer` (`http/trailers.rs`). So the ledger records and replays them with no new format, and 0.4.0 drops them as it does any `Torpor-*` header.
They are no part of a key's fingerprint, or a repeat would not match its record from 0.4.0.

**Services that do not stream** still lost theirs, with a line in the log, and so did any whole body to or from a server. They now travel in the same way. A whole request with trailers goes to its server
in chunks, and the node names them in `Trailer`, as hyper sends no others. A server's own `torpor-trailer` header is removed.

**Tests.** `trailers::a_call_with_a_key_keeps_its_trailers_both_ways_and_so_does_its_replay`, `a_small_request_with_a_length_keeps_its_trailers`,
`a_service_that_does_not_stream_keeps_its_trailers_both_ways_and_with_a_callee`, `whole_bodies_keep_their_trailers_to_a_server_and_back_and_no_header_becomes_one`.

**What the fix broke.** A tester set that header in a guest, and got a trailer. The cell host removes it now (`trailers::no_header_of_a_guests_becomes_a_trailer`).
