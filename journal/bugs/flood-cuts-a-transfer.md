# One tenant's flood had another's transfers closed

**Found by** an independent audit of the bounds, which was looking for the reason why `floods::answers_that_nobody_takes_count` had failed once.

**How it showed.** On a node of 512 MiB, 20 HTTP/2 connections asked for answers and took none. Up to a third of another tenant's 1 MiB calls then
lost their connections while they were moving, with no answer.

**Causes.**

- Eviction ranked by what a client would lose. A flooder always had a running call, so every transfer went before it.
- The 100 ms of grace counted from the start of a transfer, and included time in which the node itself had not looked at the socket.
- A new connection that had not yet sent its request was closed before anything else.
- A newcomer to a full listener had one second to send its request, and three to get its refusal.

**Fix.** `edge/eviction.rs` closes idle, then stalled, then moving connections, and within each kind takes from the tenant that holds the most. A stall counts
from the last progress, and only up to the thread's last look at its sockets. A sixteenth of the bound is kept for the idle and stalled connections of those who
hold little. An unwelcome newcomer has the usual minute.

**Wrong guesses.** Ranking by progress alone fails for a client that is merely slow, beside a flood that trickles. Ranking by tenant alone fails when the flood
invents a name for each connection. It takes both.

**Cost.** Choosing sorts twice instead of once. Each call takes its connection's lock twice more.

**Tests.** `edge::tests::crowds`, and the unit tests of `edge::eviction`.
