# The two WASIs differed on bodies that break

**Found by** a tester of clients, and by the fuzzer of the two once it had streams, connections and callees. It showed the first in 15 of 1,000 seeds, and the second in 110.

| How it showed | Cause | Fix |
|---|---|---|
| A whole 0.3 component passed on a body that was then cut, and said that all was well. Its client or server got a part that looked complete. | Wasmtime does not know where a stream comes from. | `request.new` and `response.new` recognise a relay, and the message's end waits for that one's. |
| A guest that runs directly and broke off a streamed upload got the cause as the request's error. That could say that all was sent. | Only the whole component's path turned it into `HTTP-protocol-error`. | Both do, in one place. |

**Passed over.** Believing the guest on both paths. The usual echo makes a trailers' future of its own, so cut bodies would have looked complete.

**A third difference.** After a 0.2 read had failed, our WASI repeated the error for later reads and for the trailers, and Wasmtime's said that the stream was closed and had none. WASI allows both, but the second
looks like a normal end. `exchange/incoming.rs` now wraps Wasmtime's stream and its trailers. It also keeps an error that only a poll has met, since a guest may go from there straight to the trailers.
The fuzzer's guest now always reads again and asks for the trailers.

**Cost.** None. The fuzzer found no difference in sockets, or in the answers of callees.

**Tests.** `so_does_0_2_with_streams_connections_and_callees`, `so_does_0_3_with_streams_and_callees`.
