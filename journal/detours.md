# Going round a broken link

## The problem

With one link down, 4% of keys at the other nodes were `undecided` until it healed, and one end lost its route leases. Three known issues had the same cause: a move, a drain and a tenant's order each waited for a link.
Each had had a partial fix of its own ([moves](bugs/cut-leader-blocks-removal.md), [orders](bugs/one-cut-link-stops-tenants-orders.md)).

## Options

These were compared by argument.

| Option | Verdict |
|---|---|
| Move the lead to a node that all reach | Outside its pool a leader does not know who misses it. And no lead mends an order, which needs every leader, or a link between two replicas in a move. |
| Pass requests to leaders on | Fences are on the leader's clock, so the third node would translate them again. Leases, claims and the log would each need the same. |
| Pass whole envelopes on (chosen) | An envelope may already be late, lost or repeated, and carries its own stamps. So no protocol changes. |

## The choice

Only the control lane and the log's lane take a detour. A stream whose pieces overtake each other fails, and a dispatch that is overtaken is refused. So relaying calls would have failed those that now outlast a cut of a second.

- The two nodes stay present to each other, so nothing would end the calls that wait on the link. A link that has not answered for 2 s is therefore [down](bugs/broken-link-holds-calls-and-subscribers.md), which is always safe.
- The link is tested with `CheckClock`, which goes on the lane of calls and is answered at once.
- A node takes up a detour only for an envelope that *seeks* it, or that answers its own. If any relayed envelope did, the two ends would put each other back on the detour for ever.
- Most peers that do not answer are dead. A node seeks two in a tick at most, and a relay passes nothing on to a peer that it misses too.

## In the simulator

Scenarios that cut two nodes apart test what happens when they cannot talk. A detour would have made them pass for the wrong reason, and hidden planted bugs. So a barrier still stops relayed envelopes,
and the new fault `BrokenLink` does not. The three expected failures now break only links, and are plain tests.

The observer first missed results that came inside a relayed envelope, and called them late in 23 of 24 seeds.

## Left

The older fixes for moves and orders are still there. They now matter only where no third node reaches both ends.
