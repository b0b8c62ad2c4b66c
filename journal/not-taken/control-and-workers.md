# Control and workers

> [A path that was not taken](README.md). None of this is in the product.

## The problem

The core was one state machine under one lock. Calls, Raft, leases and control requests all took turns at it, and 248 functions took all of its state
mutably. A stage of a call could read a lease, an advert or an ask directly, so nobody could say what a call depends on. Profiles did not show the lock as
the limit on two cores. On 16 it was: one node made about 150,000 warm calls a second, and on 8 cores 100,000.

## The choice

`Control` keeps groups, leases, the map and schedules. Each call thread has a `Worker`. They share nothing, and `exchange.rs` is all that they say to each other.
Three ways of giving a call to a worker were weighed. Only the last was built.

| A call's worker is chosen by | For | Against |
|---|---|---|
| Its service's hash | One route cache entry for each service | Two more changes of thread for a local call. One hot service is held to one thread. |
| Its tenant's hash | Quotas and shares stay exact with no messages | The same, for a whole tenant |
| The thread that read it | No change of thread but to the cell host | Each worker caches routes, owns only a part of the cells, and must ask for a share of a quota |

Each worker owns an equal part of every host's cells. Lending cells between workers would be another protocol, so a node with few cells has few workers instead.

## Leases need one rule

Control sends each changed route, and then the end of the lease whose grant names that change. The messages keep their order, so a worker that has a lease has its routes.
Control confirms a change to the leader only when every worker has passed a *barrier* behind it.

We expected to need a rule for a silent worker, like the one for a silent holder of a sublease. None is needed. A worker that has not had the change has had no later lease either, and the
leader already outwaits a lease that is not confirmed. The same barrier serves wherever control must know that a fact is in force: giving leases back,
handing a group's rows to its heirs, ending a lease that lingers, and voiding leases after a recovery.

A worker counts gaps in its lease by itself. A renewal that control had in time, and the worker too late, ends the calls there.

## What we nearly missed

Each of these was safe only because there had been one thread. They were found by reading, before the simulator could run two.

- A route read that races a handover finds no rows. Control used to ignore such results while it wrote the handover. A worker would have answered `service_not_found`.
  It is now told that the group is closed before the write begins, and doubts only an empty result.
- "No calls are left" is as old as the worker's last status. A lease that lingers after a move, and a stopping node, both wait for a status from behind a barrier.
- Control stamps an ask with its own era. A write from a worker that had yet to hear of a recovery would have passed the era's fence. Control drops those.
- The sublessor borrowed the route cache of calls. It now reads the few routes that it needs.

## How it was done

In three steps, each of which kept the simulator's scenarios: first every reach from a stage into control's state became a message within the one machine, then each got its own state, and
then its own thread. The simulator draws one to three workers and up to 10 ms for their messages, and can freeze one thread alone. A control that confirms without waiting for its workers is caught in seed 133.

The first sweep with frozen threads failed one seed of 300, and the checker was wrong: it took a frozen node for one that cannot answer, while the other threads rightly did.
A frozen thread now excuses lateness and proves nothing. The observer's check by causality still holds such a node to its leases.

## What it gained

The split is not what made the network quiet, and it gains nothing on a machine with one worker. [Call threads](call-threads.md) has the figures for the server.
A keyed call and a key-value operation now cross to control and back for each request to a leader.

## What is left

- Control's protocols still share one `Io`, and refer to each other through it. Only the layers below them import one way.
- Route caches repeat each other on a large node, so a service that every worker calls is read once by each.
- All keyed calls of a node pass its one control thread.
