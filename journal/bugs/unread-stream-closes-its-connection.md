# One HTTP/2 answer that nobody took cost other tenants their calls

**Found by** an independent audit that followed up other audits' leads.

**How it showed.** One stream's window stayed shut. After 61 s the node closed the whole connection, and with it another tenant's running call.

**Cause.** Closing was the only means that the edge had. Hyper gives a body to its HTTP/2 layer whole, and offers no reset.

**Fix.** The end of a stream is held back until its body is written, so the stream's task is still there. Dropping that task resets the stream and frees the body.
The connection closes only if the socket itself takes nothing.

**What did not work.** An error from the body, because hyper does not poll a body while the window is shut.

**Cost.** An HTTP/2 answer of over 2 KiB ends with an empty frame, in a write of its own.

**Test.** `edge::tests::transfers::an_answer_that_is_not_taken_costs_only_its_own_stream`.
