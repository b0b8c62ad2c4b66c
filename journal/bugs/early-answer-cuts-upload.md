# An early answer cut an upload, which was reported as sent

**Found by** an independent audit of guests. A server answered 202 at the head and read the 8 MiB body slowly. The node closed the socket halfway, and
the guest's transmission future said `Ok`.

**Cause.** Once the answer was read, the connection went among the idle ones while hyper was still writing, and the sweep dropped it. Nothing knew how much
of a request had left, so every answered request counted as transmitted.

**Fix.** A wrapper counts the bytes that each connection has flushed. After a 2xx answer the node waits until the request is all out. Any other early answer ends the
upload, as the server asked, and fails the transmission. A failure in mid-upload has codes of its own, and a cancelled `send` no longer reports `Ok`.

**Wrong guesses.** `SendRequest::ready` cannot tell a finished upload from a closed connection, and neither can the drop of the body's bytes. We first failed the
transmission through the I/O future of Wasmtime's hook. Wasmtime turns an error that is ready there into an error of `send`, which would have hidden a 413.

**Cost.** A server that answers 2xx and never reads a large body now gives an error, or holds the guest until its timeout.

**Tests.** `uploads::a_server_that_accepts_a_request_early_still_gets_all_of_it`, `uploads::an_upload_that_is_cut_is_not_reported_as_sent`.
