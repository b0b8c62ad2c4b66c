# A call that HAProxy sent to a vanished machine hung for minutes

**Found by** following the runbooks under load. Each time that a machine's link went down, two calls on kept connections outlasted the client's 40 s. One that was left alone still hung after five minutes.

**Cause.** The configuration relies on keep-alive probes, but the kernel sends none while bytes are unacknowledged. It sends those again until `tcp_retries2`, which is about 15 minutes by default.

**Fix.** The balancer's machine sets `net.ipv4.tcp_retries2=6`. The same call then failed after 26.7 s. It has no test, as it needs a link that drops packets.

**Not taken.** HAProxy's `tcp-ut 30s` on `default-server` changed nothing in 2.6.12. It would also end an upload that a guest leaves unread for that long.
`on-marked-down shutdown-sessions` would cut the calls of a node that stops gently.

**Cost.** The setting is the machine's, so it also drops a client that acknowledges nothing for 25 s.
