# One state machine for a held connection

**The problem.** A tester found eight ways in which a connection ended wrongly, and they had one cause: its life was the shape of its task.
`close` ran only if one future reached its last line, HTTP/1 and HTTP/2 each had their own rule for a slow client, and no test could stall or hang up at a chosen step.

**The design.** `grip/src/connection` has no I/O and no clock. An `Outbox` is `Open`, `Flushing`, `Closed` or `Broken`, and has the one rule for a slow client.
A WebSocket also has an `Inbox`, which says which call is next, and what its guest is owed at the end. They are two types because other threads put deliveries into the first, and a stream needs no second.
Both transports are an `Outlet` under the same writer. `h2` gets only what it has window for, so that all that waits is counted in one place.

| Question | Chosen | Not chosen |
|---|---|---|
| A client leaves in its handshake | The call runs to its end, and the guest then gets `DISCONNECT` | Cancel it, and send `DISCONNECT` anyway. The node would not know whether the guest had accepted, nor its attachment. |
| A client's close frame | A call of its own, tried once before the frame is answered, so `close` usually precedes that client's next `open` | Answer at once. That changes the order that a room sees. |
| A refused `close` | A line for each service, which pauses as one, for up to an hour | Each repeats by itself, which is one refusal a second for each of thousands. A line for each tenant would let one shard that is down hold up the others. |
| A removal | The driver counts debts with the bodies that it awaits, so the core waits up to 30 s for them | A count in the core, which forgets a socket as it closes it |
| Many small deliveries | At 1,024 pieces they are copied into one, in the tenant's spare memory | Count each as some bytes, which makes a megabyte of pieces that no budget sees |

There is no state for a connection that waits for its subscriptions. Its task just does not write for that time, which is 5 s at most.

**What it costs.** A client that closes directly after a message makes two calls, where it made one. A hang-up no longer cancels a handshake's call.
Behind a running call, 8 KiB of messages are read, so a ping behind more than that still waits. A stop waits for refused closes until `stop_timeout`.
