# An idle node refused a fresh call as one that had lain unread

**Found by** an independent audit of the edge's fixes. It came with [the dating of unread calls](unread-call-has-a-wrong-date.md), and was never released.

**How it showed.** A client sent a POST with a timeout of 500 ms about 38 ms after it had connected. Up to 8 of 200 such calls got `overloaded`.

**Cause.** A new socket counted as awaited only after a wait of over 40 ms from its accept. Its bytes counted as late after 40 ms from its handshake, a little earlier and in the kernel's
coarse ticks. A request that came between the two was dated back to the handshake.

**Fix.** The node asks the kernel whether a new socket is empty. If it is, it is awaited from then on, and no byte is dated earlier.

**Not chosen.** Taking a first read that finds nothing as proof. Tokio reports that for a new socket without looking, so calls that lay in the accept queue would count as fresh.

**A sibling.** A socket that already holds a PROXY header when it is accepted is not empty, so the gap [remained for it](proxy-header-dates-a-request.md) until a later fix.

**Cost.** One more system call for a connection whose first bytes are there when it is accepted.

**Test.** `edge::arrival::tests::a_request_is_not_dated_back_to_when_its_socket_was_still_empty`.
