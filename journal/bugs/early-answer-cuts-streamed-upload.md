# An early 2xx cut a streamed upload, in three ways

**Found by** two testers. The server answered at the head and read on. The guest got the 2xx, its log was empty, and the server lacked from the last chunk to the whole body.

**Cause.** Each part had its own idea of when an upload is over.

- The node counted bytes, and knew only the head's size for a stream. So it stopped waiting when hyper had taken the last piece into its buffer.
- The cell host called a request off with the guest's last handle, whatever was unsent.
- On the component runtime, the task that moves the body belonged to the answer.

**Fix.** An upload ends as a connection does. The call owns its tasks (`guest/sending.rs`), which last until the reader sends `Taken`, and for 5 s after the guest has returned.
A dropped answer is discarded, so that a server that talks as it reads goes on. The node sends `Taken` after the first flush that follows the body's end, once the kernel
has nothing unacknowledged. A callee sends it when it has read or dropped the request. Any other end is logged.

**Not taken.** Holding a 2xx head back until the upload is over deadlocks with a server that echoes.

**Wrong guesses.** A second owner of the socket would keep it open after hyper has closed it, so an idle connection has only a weak one. TLS's farewell to a server that has closed is never acknowledged,
and would fail a good request, so none is sent. One hang that looked like a lost wake was the test guest's: a temporary kept its trailers' writer alive until the answer.

**Cost.** Two system calls for each outbound request. A server that answers 2xx and closes with a body unread now gives an error even if that body fitted the kernel's buffer.

**Tests.** `streams::early_answers`.

**What a tester found in the fix.** A timeout in the wait for acknowledgments was told as sent in part, while the kernel sent the rest. It now resets (`uploads::a_request_that_is_told_as_sent_in_part_does_not_arrive_whole`).
An upload that a JavaScript guest left unfinished at its return was cut with no line, since we took any broken body for the guest's wish. It is logged now, but still cut.
A 2xx that ends by a half-close still cuts a streamed upload, with an error or a line.
