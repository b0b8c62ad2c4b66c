# Time that a request lies unread

A deadline counted from when the entry *read* the headers. An entry that was frozen for 15 s, with a proxy's connections open, ran calls with a
deadline of 200 ms after it thawed, and they wrote. The same went for a pipelined request behind a slow one, and for the accept queue.

## Options

| Option | Result |
|---|---|
| The kernel's receive stamps (`SO_TIMESTAMPNS`) | TCP merges queued packets, and keeps the *newest* stamp. Of 30 requests sent 50 ms apart to a socket that nobody read, the first 17 all had the stamp of the 17th, and the rest that of the 30th. So on a busy connection stale calls look fresh. The stamps are also wall time, and cost a `recvmsg` on every read. |
| Date everything at the thread's last poll | Safe, but after a freeze it fails every call, also one that came a moment before the thaw. |
| Both ends of the interval | Chosen |

## The choice

Unread bytes came after the socket was last known to be empty, and no later than `tcpi_last_data_recv` of `TCP_INFO` says. A new connection's
`tcpi_last_data_sent` is its age. Both count kernel ticks, so the wall clock cannot matter. A request whose head ends with the last byte gets the
late date, and all others the early one with [their doubt](bugs/unread-call-has-a-wrong-date.md).

The kernel is asked once for each new connection, and otherwise only when the early date is over 40 ms ago.

A frozen thread and an idle one both sit in `epoll_wait`. To tell them apart, a thread that has connections wakes every 20 ms. Without that, a
burst on a connection that had been idle would be dated at the start of the idleness. In a virtual machine it costs 0.4% of a core for each such thread.

## What is left

- Several fresh requests in one connection of a frozen node cannot be dated, and are refused if their deadlines are short.
- A TLS client cannot send its request before the handshake, so its wait in the accept queue is not part of the deadline.

## Guessed wrong

- That `Pending` from Tokio means an empty socket. It means empty at the thread's last poll, or that the task has no budget left.
- That a late call should be refused before its body is read. Over HTTP/1 that closes the connection, with the requests behind it.
