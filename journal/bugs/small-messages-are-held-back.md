# A transfer kept other streams' small messages from their guests

**Found by** an independent tester of clients. Beside a download or an upload on its HTTP/2 connection, an echo of 20 bytes ran into its `timeout`.

**Cause.** Small frames are held until hyper has written its resets. They were released only by a poll that began with nothing unwritten, and between two frames. A download prevents the first, and an upload the second.

**Fix.** They are due after 20 ms in any case, and a release within a frame happens at the start of the next.

**First try.** The 20 ms had no timer. A new tester showed that a slow download wakes its connection only every few seconds.

**Cost.** While a socket stays full, a small frame of a stream whose reset is not yet written spends hyper's budget.

**Test.** `a_small_message_reaches_its_guest_while_a_download_fills_the_socket`, the one where it `stands_still`, and `a_small_frame_arrives_though_no_read_ends_between_two_frames`.

**A PING,** as a new tester found, still held up every message until the download moved. Hyper reads nothing until it can write its answer, so the screen now answers in its place: `a_ping_beside_a_stalled_download_holds_up_no_message_and_is_answered`.

**New SETTINGS** did the same, and only `h2` can apply them. It reads nothing until it has room for their acknowledgment. So while one is due, the writer takes up to 512 KiB beyond what the full socket does, which counts toward the connection's memory:
`new_settings_beside_a_stalled_download_hold_up_no_message_and_are_acknowledged`.
