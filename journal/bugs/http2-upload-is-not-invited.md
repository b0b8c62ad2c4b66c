# A client that waits for `100 Continue` over HTTP/2 can wait for good

**Found by** a tester, as a lead. `nghttp --expect-continue` with 3 MB for a streaming echo gets the answer's head, sends nothing, and times out. Small bodies, buffered ones, and guests that read before they answer only cost it its 1 s.

**Cause.** Hyper sends no interim answer over HTTP/2. That client sends its body after 1 s without one, but never once it has a final status.

**Fix.** The edge [serves HTTP/2 with `h2`](../http2-on-h2.md), which can send one. It does so when the body is first asked for, as over HTTP/1, and so not for a call that is refused unread.
At first such a call was invited all the same, because discarding its body asked for it. The invitation is now withdrawn before that.

**Test.** `an_http2_client_that_expects_an_invitation_gets_it_before_the_echos_head` and `an_http2_client_that_is_refused_unread_gets_no_invitation`.
