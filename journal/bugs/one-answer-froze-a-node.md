# One answer to a handshake froze its node, or took all its memory

**Found by** a tester of the walls between tenants.

**How it showed.** 120,000 pairs of `subscribe` and `unsubscribe` held the core for 13 s. One control message with 16 MB of nested lists took a gigabyte.

**Causes.** An answer's orders all went to the core, which keeps a channel that was left until the relay answers, and scanned those for each order.
And serde copies all its input into a tree before it reads an enum with a tag, or a struct with `flatten`. A publish's items were read so too, and so is a key-value batch, whose body may now have only few values.

**Fix.** A conversation knows its channels by their hashes, so an answer comes to at most 128 changes. No parser of these has a tag or `flatten`, and a list fails at its first item too many.
Reading the rest found three more: an answer of 16 MiB was heard in one go on a call thread, a delivery counted and walked a channel's sockets once for each item, and a socket was looked at once for each topic that became live.

| Work | Bound |
|---|---|
| A step of hearing an answer | 64 KiB and one event. A control message has up to 8 KiB. |
| A socket's changes, in the core's turn | 128 |
| A delivery, or a relay's answer, in the core's turn | The node's 262,144 subscriptions, once each |
| A publish in JSON | Its body, once, and 100 items |

A node's join still brings all its topics in that shard to the relay in one turn.

**Cost.** Eight bytes for each subscription. A control message of over 8 KiB closes its socket.

**Tests.** `grip/src/bounds.rs` gives each parser the costliest shapes under a bound on memory and CPU time. `a_clients_or_a_guests_fault_closes_with_its_code_after_what_came_before` fails on 0.6.0.
