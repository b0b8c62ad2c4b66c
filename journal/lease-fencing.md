# Lease fencing: fresh generations without a round trip, and no stale result

## The problem

A call that starts after a rollout's acknowledgment must run the new generation. Asking the shard's
leader on each call would cost a round trip, five times a wake. And any node can freeze for 15 s
between any two instructions, so no check that a node makes of itself says anything about the moment
when its next message arrives.

## Routes

| Option | Cost per call | Cost per change | With a frozen node |
|---|---|---|---|
| Ask the leader | One or two round trips | One commit | Right |
| Cache with a time to live | None | Wait out the whole time | Right only if the wait is kept |
| Push, and wait for all to confirm | None | One more round trip | Blocks for ever |
| Leases: push, and wait for a confirmation or the lease's end | None | One more round trip | Blocks for one lease |

We took leases. Three details turned out to matter.

**A new leader need not always wait.** The usual rule is that it acknowledges nothing for one lease,
since it does not know its predecessor's grants. But only replicas hold leases, so it can *presume*
that each got one at the moment of the election, and treat those like its own grants. A replica that
confirms is then not waited for. The first deploy after `torpor up` is immediate, and the rule for new
leaders is one line in `Grantor::new`, not a second mechanism. Leases for nodes that are not replicas
would need those nodes in the log first.

**A grant carries the last route change, not the commit index.** With the commit index, a follower
whose disk lags behind a flood of ledger entries would lose its lease although no route changed.

**Every answer is an acknowledgment.** If `GET` showed generation 7 while a holder could still start 6, the
client could see time run backwards. The same goes for a 412 that names 7, and for a 404 after a delete.

| Which answers wait | Verdict |
|---|---|
| Those that name a generation, for the index stored in its row | Our first design. It missed all rejections, lists that leave a deleted service out, a tenant's holdings, and backups: an absence has no row to carry an index. |
| The same, with an index added to each kind of answer | Each new kind is wrong until somebody remembers it. |
| All, for the shard's latest route change | One slow replica and one busy deployer would delay every tenant's reads, and keyed calls, by up to a lease. |
| By what was asked: for the unsettled changes of that service, tenant or shard (chosen) | An ask that nobody has classified waits for the whole shard, so an oversight costs time and no answer. |

The leader keeps its changes from their proposal until they are in force (`leader/barrier.rs`), and its first entry stands
for a change to everything. With none unsettled, the barrier costs nothing. The indices in the rows are no longer read.

## Results

The holder's check of its own lease is worthless, so the receiver must judge. That needs the end of
the lease on the *receiver's* clock, and clocks do not agree.

Our first plan had the result say for how long its lease was good, counted from when the dispatch
arrived, and the entry add that to its send time. Working the numbers ended it. Such a span covers the
whole call, and must be shortened by the drift bound. We allow each clock 1%, and take off 3%: a call of
one minute loses 1.8 s, which is all that a 2 s lease has left. Every long call would be fenced.

So each envelope carries its sender's clock, and each node keeps a lower bound on every peer's clock,
refreshed ten times a second (`Peers::translate`). The drift allowance then applies to at most one lease, however long
the call ran. The same function fences everything else that can go stale:

| Message | Carries | Checked by |
|---|---|---|
| Dispatch | When the entry might have given up | The holder, on arrival |
| Activation | The end of the route lease, and of the entry's patience | The cell host, directly before it instantiates |
| Result | The end of the route lease | The entry's edge, directly before it writes |
| `Finish` | The end of the route lease | The ledger's leader, before it proposes |
| Any ask | When the asker gives up | The leader, on arrival |

A large body can outlast its fence on a narrow link. The receiver of a dispatch or a result then asks its sender for a later one.

What no protocol can do is recall a result that passed its last check and was then delayed on the way
to the client. We say so in the promises.

## Boots

A restarted node has a new clock and may have an older disk, so messages are addressed to a boot. Boot
numbers are random, because a counter on a disk can be put back in time. That leaves the question of
which of two boots is the newer. Adopting whichever spoke last lets one late envelope flip the peer
back, which resets the duplicate filter and can run a call twice. Retiring old boots lets a late envelope
from an unseen boot retire the live one for good. We adopt a boot only when it echoes one of our own
stamps from after the last adoption, which a dead process cannot do.

We also reasoned that a holder's confirmation could safely outlive its boot, since a new boot needs a new
grant. A review showed otherwise, with a running case. Applying is not durable, so the holder confirms
index 5 and restarts at 4. The leader, whose own disk is slow, has not applied 5 yet, grants 4, and then
acknowledges on the old confirmation. A leader now forgets a confirmation when it adopts a new boot.
