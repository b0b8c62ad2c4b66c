# A guest's last writes were lost if the server replied to them

**Found by** a tester of earlier reports. A guest wrote 512 KiB and returned. The server got a quarter and a reset. Redis ran 5,167 of 20,000 pipelined commands.

**Cause.** The node confirmed the end once its kernel had the bytes, and closed the socket. The next reply made the kernel reset the connection and drop the rest.

**Fix.** The end is confirmed once all is acknowledged (`outbound/transport.rs`), and replies are discarded meanwhile. After that the node alone keeps the socket until the server closes,
for up to 5 s, since a server whose reply fails gives up what it has received and not read. A connection that ends sooner is logged.

**Not taken.** Keeping the cell until the server closes would hold it 5 s for each server that does not, and log a loss where there is none.

**Cost.** A cell is held for one more round trip after a last write. The response does not wait.

**Tests.** `sockets::a_server_that_replies_to_each_piece_gets_all_after_the_guest_has_returned`.

**What the fix broke.** A tester found that the node read an endless download for those 5 s, and that such sockets used up their tenant's share. Now it discards at most 16 MiB, and only if the guest wrote
something, or for HTTP if the answer came early (`sockets::a_download_that_its_guest_has_closed_is_not_read_on`).

**The 5 s were a guess too.** A server that stalled for 7 s got an eighth of 1 MiB. The cell gave up bytes that were not acknowledged, and the node closed on those that were. Both now wait for the service's `timeout`.
The cell's timer is simply gone, as a guest's work after its response has that limit anyway.

A longer wait would have used up a tenant's share even sooner, so an acknowledged socket leaves the share for a pool (`outbound/closing.rs`). That has half of the descriptors that idle connections had, so the shares
are as large as before. When it is full, the tenant with the most loses its oldest. Keeping the share for such a socket instead would bring the refusals back.

**Cost.** A server that never reads holds its guest's cell for the `timeout`, which is 30 s by default.

**Tests.** `sockets::a_server_that_stalls_gets_all_whether_or_not_its_machine_had_it`, `sockets_that_only_the_guest_has_closed_leave_its_share`, `the_services_timeout_ends_the_wait_for_a_server`,
and `early_answers::an_upload_waits_for_a_server_that_stalls_after_its_guest_has_returned`.

**What the pool broke.** It had a fixed size, an eighth of the outbound descriptors, which is less than a tenant's share had been. A tester wrote to 600 sockets while their server stalled for 0.7 s:
0.5.0 delivered all, and the pool only 307, with no error and no line in the log. Closing sockets now also use whatever open connections leave, and one is given up only when a new connection needs its descriptor
(`sockets::a_stalled_server_is_reset_only_if_the_node_runs_out_of_sockets`).
