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
