# One call with thousands of headers aborted a node, or held its thread

**Found by** independent audits of stress and of the bounds.

**How it showed.** An HTTP/2 request with about 6,600 chosen, empty headers aborted the node if its guest answered with them or sent them on, and ended the cell
host if a callee did. With a key, each node that replayed the outcome aborted too. Requests with 13,000 names of one hash held a call thread for 0.4 s each.

**Cause.** The bound of 1,024 headers was hyper's setting for HTTP/1, and applied nowhere else. `http::HeaderMap` hashes without a seed. Chosen names make it
take quadratic time, and from 6,554 names on they make it grow past its largest size, at which any insert panics, also hyper's own.

**Fix.** `HEADERS_MAX` holds for requests of both protocols, for a guest's response, and for a guest's requests, in the cell host and again in the node. HTTP/2
parses no more than the largest legal head, and a connection gives up its thread after 16 KiB of heads. An outcome that is already recorded is replayed with up to
5,120 names: more than a guest could add, and too few to panic.

**What did not work.** `try_insert` in our own code, because hyper inserts too. Cutting recorded outcomes at 1,024 would have changed answers that were sound.

**Cost.** Over HTTP/2, a head beyond 96 KiB now gets a bare 431, where one of up to 512 KiB got `invalid_request`. A guest that answers with over 1,024 headers fails.

**Tests.** `bad_input::a_head_has_one_bound_on_its_headers_whichever_way_it_goes`, `reply::tests::a_recorded_outcome_keeps_all_the_names_…` and
`frames::tests::long_heads_spend_an_allowance_sooner`.
