# A hang-up went unseen if any byte followed the request

**Found by** an independent audit of the clients.

**How it showed.** An HTTP/1 call with no key ran to its end and wrote after its client had closed, if a pipelined request or a stray line end followed it.

**Cause.** Hyper looks for the end of the stream only while its buffer is empty.

**Fix.** While a call runs, the connection watches the socket itself. If that has unread bytes, it asks the kernel for `POLLRDHUP` every 20 ms.

**Not chosen.** Reading on into a buffer of our own, which a client can fill.

**Cost.** A look at Tokio's readiness in each poll of a connection with a running call. A client that pipelines and closes its sending side now loses all its calls, not just the last.

**Test.** `edge::tests::hang_ups::a_hang_up_cancels_a_call_whatever_follows_its_request`.
