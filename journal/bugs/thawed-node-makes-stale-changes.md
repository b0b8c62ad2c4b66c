# A thawed node made old changes, and so overwrote confirmed data

**Found by** two testers, on real nodes. After a freeze of 15 s, 142 of 200 puts that had lain on open connections were made. After six minutes their receipts had gone, and
they overwrote newer values. A deploy whose head was read before a freeze, and whose body lay unread for 25 s, replaced a newer deploy.

**Causes.**

- The only guard ran once, when the head was read. The body, and each later step, got a fresh 10 s.
- The guard got wrong dates. A thread takes two yields to mean that it has served all ready sockets. That holds where tasks run in the order in which they woke.
  The control listener had Tokio's runtime for several threads, which does not keep that order even with one.

**Fix.** A change has one expiry, 10 s after its head arrived. Only time in which the node is seen to wait for the body puts it off (`edge/control/expiry.rs`). Each step takes its seat from the
last one's, so it has the same expiry. That caps the token lease, whose end every leader already checks. The control listener has a thread like those of the call listener.

Not taken:

- Asking the kernel for the time of the last byte. Any later byte on the connection, such as an HTTP/2 ping, makes an old request look fresh.
- Counting 10 s from the head, whatever the client does. A slow client has 30 s for its body.

**Cost.** One more thread. A change whose earlier steps take 10 s, such as a registration with a slow ACME directory, gets 503. Uploads have no expiry once their body is read: a compile can take longer, and a late one stores the same bytes.

**Tests.** `late_orders::a_freeze_before_the_head_or_the_body_ends_the_changes_on_all_open_connections`, which still failed with the expiry alone. The scenario `thawed-change` catches the planted bug `EndlessChange`.
