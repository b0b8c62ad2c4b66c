# An admitted HTTP/2 upload was cut for want of room

**Found by** an independent tester of clients. On a node of 1 GiB, 52 of 100 gRPC streams of ten bytes reached their guests broken. Twelve of 60 steady uploads were cut, and curl saw no answer. Small messages to guests that were behind ended their connection.

**Cause.** Hyper buffers up to 1 MiB of each body, and does not say how much. After 10 ms without credit an upload claimed all of that, anew for each wait, and ended if it found no room. Its guest was running by then. The body was dropped, so hyper reset the stream right after the answer. And unread frames under 256 bytes spend a budget of the connection.

**Fix.** An upload of a declared length claims its window before its call, where it can be refused, and keeps it unless it has waited 250 ms longer for its client than for its guest. With a plain 250 ms, its own test failed on a busy machine. Of an unknown length, up to 256 KiB are taken from hyper and counted as they come, and only then is a window claimed (`edge/backlog.rs`). The rest of a failed upload is discarded as any other.

**First try.** What was read ahead counted twice over, and on top of the window. A new tester then had 11 of 40 uploads of unknown length cut, which had all passed. The window now stands for both, so such an upload can hold about a quarter more than is counted.

**Not taken.** A claim for every stream at its start would allow 48 idle gRPC streams for each GiB. Counting beyond the bound lets admitted streams fill the node's memory. Pausing the connection frees nothing, and holds up other tenants.

**Cost.** More uploads are refused at their start.

**Tiny frames.** About 35,000 of them beyond the 256 KiB still ended a connection. Once an upload has its window, its frames are now taken from `h2` and joined, and the client's window stays shut (`edge/incoming.rs`).

**Open.** An upload with no claim is still cut if it piles up while there is no room. A tester showed that for a declared length too, after a pause of its client. Keeping the claim to the end would refuse the 49th slow upload for each GiB, though its guest keeps up. It needs windows that start small and grow with room, which [`h2` does not offer](../http2-on-h2.md#what-h2-cannot-do).

**Test.** `streams::backlogs`, and the 250 ms on a paused clock in `backlog.rs`. `known_issue_an_upload_of_unknown_length_is_cut_for_want_of_room` is expected to fail.
