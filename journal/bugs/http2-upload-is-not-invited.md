# A client that waits for `100 Continue` over HTTP/2 can wait for good

**Found by** a tester, as a lead. `nghttp --expect-continue` with 3 MB for a streaming echo gets the answer's head, sends nothing, and times out. Small bodies, buffered ones, and guests that read before they answer only cost it its 1 s.

**Cause.** Hyper sends no interim answer over HTTP/2. That client sends its body after 1 s without one, but never once it has a final status.

**Open.** No fix was built. The screen could write the interim answer, but only in order with hyper's frames, and not before the settings are acknowledged, which is when a first request comes. Holding the head back until the body begins would delay each client that waits for either.

**Test.** `known_issue_an_http2_client_that_expects_an_invitation_gets_the_echos_head_first` is expected to fail.
