# Unread data on one TCP connection made reads of all others hang

**Found by** an independent tester of overload.

**How it showed.** 300 calls each left a large result unread, and then hung on one byte from a second connection.

**Cause.** The node read 128 KiB for any credit at all, and the rest held its tenant's room until the guest read on. Every other stream waited for that room with no limit. Answers to outbound requests and clients' streamed uploads did the same.

**Fix.** Only bytes that have credit take room, and those leave whatever the guest does. A stream that finds no room goes on in pieces of 2 KiB, one at a time, for which every call is allowed. A socket is read only as far as its credit. Hyper's pieces cannot be chosen, so the rest of one stays with its connection.

**A regression.** At first a client's upload waited for credit with the rest of a piece, where what hyper buffered meanwhile was not counted. A tester grew a node by 200 MiB so. An upload now waits in one place.

**Test.** `stalled_uploads_to_a_streaming_service_count_with_what_hyper_buffers`, and `connections_with_unread_data_hold_up_no_other`.
