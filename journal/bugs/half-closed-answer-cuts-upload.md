# A 2xx that ended by a half-close cut a streamed upload

**Found by** a tester of the fixes for uploads. The server answered with no length, shut its sending side and read on. The guest got an error, or its log had a line.

**Cause.** Hyper ends a connection at the end of its input, and drops the unwritten body. An answer with a length and a half-close did the same.

**Fix.** `outbound/written.rs` holds that end back while an accepted request is being written. It reads the status's first digit itself: hyper reads the head and the end in one poll, before the request's task could say what the status was.

**What would not do.** Holding the end until the upload is over. A half-close looks like a close until the next write, so a guest that waits for the answer with its upload open would never hear that its server is gone. So the end passes after 1 s without a write.

Three more ways were judged by reading, and not built. TCP's keep-alive is answered for a closed socket too, for a minute. A leading zero in the next chunk's size would be a write,
but a lenient server could take it for the last chunk of a cut upload. Failing only the answer keeps nothing, as a cell ends an upload with its answer.
What is left is a frame that tells the cell of the end, so that it fails only a guest which is waiting for the answer.

We first took `100 Continue` for an acceptance. A tester showed that this lost the 413 after it.

**The timer was a guess.** A guest that paused for over 1 s had its upload cut, while its call succeeded. Now the end is held until the request is written, and only facts end that wait:

| Fact | Who sees it |
|---|---|
| A write has brought a reset. A read does not report that after an end, so the socket's error is watched. | `outbound/written.rs` |
| The answer has a length or chunks, and is incomplete. This is how a server that dies in mid-stream looks, and it now fails 1 s sooner. | `outbound/half_close.rs` |
| Nothing but this answer can wake the guest | `cell/guest/sending/deadlock.rs`, after the frame `HalfClosed` |
| The service's `timeout` | The core |

**Wrong first plans.** Failing each guest that waits for the answer would fail JavaScript's `await fetch(url, { body })`, which waits while its body is written, even with no pause.
Giving the guest the answer's end at once would let a relay respond, which ends its client's request and so cuts the upload again.

So the cell looks for a deadlock: the guest is not woken, and has no timer, no other host call, and no other stream that it waits for. In doubt it waits. It looks twice, since a task that passes
a whole component's writes on may not have run yet. Only guests that stream are followed.

**Cost.** A guest that also waits for something else, and writes no more, learns of a server that answered completely and then closed only at its `timeout`. That was so already if the server kept the connection open.

**Tests.** In `early_answers`: `a_server_that_accepts_an_upload_and_shuts_its_own_side_gets_all_of_it`, `a_guest_may_pause_after_a_half_close_even_while_it_waits_for_the_answer`, `a_guests_client_may_pause_after_a_half_close`,
`a_guest_that_waits_only_for_the_answer_of_a_server_that_has_closed_gets_an_error` and `javascript_hears_of_a_server_that_is_gone_as_soon_as_that_can_be_known`.
