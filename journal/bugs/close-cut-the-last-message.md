# A close cut the message before it, and `close` often never ran

**Found by** a tester of WebSockets and held streams.

| How it showed | Cause |
|---|---|
| A last message of 1 MB was cut after 10 s, though its client read steadily | All that was left after a close had 10 s in total |
| No `close` if the close frame came with a message that failed | They shared a call, which counted as heard however it ended |
| No `close` after a hang-up in the handshake | Hyper dropped the future that would have started the socket's task |
| Under a quota on calls, a third of 600 closes never ran | Each gave up after 5 s of refusals |
| In a removal, four closes in ten never ran | The node refused calls before its sockets had closed |
| A ping got no pong while a handler ran | Nothing read the socket during a call |
| A stream of HTTP/2 that was never read stayed for good | Its task waited for window, and had no timer |
| One with 50 kB of small events was ended as slow | A second bound, of 1,024 pieces |

**Fix.** [One state machine](../held-connections.md), which also says what that costs. Two siblings went with it. After its last write a connection lingered for only 2 s, and a ping
after that made the kernel discard the rest. And a stream of HTTP/1 that is given up is now reset, so that its cut does not look like an end.

**Tests.** `cli/tests/e2e/sockets/closes.rs` has each case on real processes, and each of its tests fails on 0.6.0. `grip/src/connection/tests.rs` stalls, fails, refuses and hangs up at every step of 5,000 seeds.

## Behind the balancer, it was still cut

**Found by** a second tester. Through HAProxy, a client that read 300 kB slowly and sent one ping got half of it, and then a reset.

**Cause.** The node hung up once its close frame was written, and judged delivery by its own socket. HAProxy takes all at once, and then hangs up too, with the rest in its kernel. The client's next byte discards that.

**Fix.** The node hangs up after the client's close frame or hang-up, as RFC 6455 has it, or after a minute. It does not wait after a malformed frame, as it can read no further ones, nor in an upgrade.

**Cost.** A client that never answers a close keeps its place for that minute.

**What remains.** Behind a proxy the node sees no progress. So a client that writes can still lose what it has not read after that minute, after 5 s in a stop, or at once in an upgrade.

**Test.** `a_node_hangs_up_only_after_its_clients_close_frame`.

## One stalled client made a stop time out

**Found by** the same tester, as a regression of the first fix. A stop took 35 s, and skipped its last report of usage and the return of its leases.

**Cause.** The stop waited for every held connection, and each gave its client a minute, which is more than `stop_timeout`.

**Fix.** Once the listener closes, a closed connection is given up when no byte has moved for 5 s, in its outbox or in its socket. A client that reads keeps its time.

**Test.** `clients_that_read_nothing_do_not_make_a_stop_time_out`.
