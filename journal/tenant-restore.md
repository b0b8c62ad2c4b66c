# One tenant comes back by ordinary requests

This is the design of 0.6.0. [A service's life](service-life.md) has replaced its marker and its steps.

## The problem

An operator who tried 0.5.0 had to restore everybody to a spare cluster and copy one tenant out. The copy fired another tenant's schedule a second time, and secrets came out only by code that printed them.

## Options

They were compared by argument, and the chosen one was then tested on real processes.

| Option | Verdict |
|---|---|
| A command in the log that writes a backup's rows | It would keep history, jobs and outcomes. But each row has totals, expiry rows, log indexes and times of another group's clock, so every kind of row would need a rule for that, for good. It would also pass no quota and no fence. |
| A spare cluster with schedules off, and a copy from there | Needs room for all tenants, to get one |
| **Read the rows in the command, and send uploads, deploys and writes** | Built. No row comes from outside, so every promise holds as for any client. Secrets are opened and sealed again, which another name needs anyway. Code is compiled by the cluster, so no native code of the backup runs. |

The price is that history, jobs and outcomes stay behind, and that it goes at the pace of one client.

## No guest sees half of its data

A write needs a generation that has its store, and that generation would serve at once.

| Option | Verdict |
|---|---|
| Suspend the tenant | Stops its other services, and refuses the deploy too |
| Deploy, and then put the service on hold | Calls and ticks run on empty stores in between, and may write |
| An empty site as the first generation | Its 404 is a success, which a key would record |
| **The real revision, with one route that has a random prefix, and no schedules or jobs** | Built. Calls are refused. It has the same image as the final generation, and its prefix marks a restore that was broken off. |

## A command that is killed

At first `--replace` purged the service, and then deployed it, added its domains and put it on hold again. In between only the command knew those, so a kill lost them.
A held service also ran for a moment, a kill could leave it without its canary, and a suspended tenant lost its data to a purge that no deploy could follow.

| Option | Verdict |
|---|---|
| Note the domains and the hold in a local file | Lost with the operator's machine, and a held service still runs for a moment |
| Note them in a generation before the purge | A hold refuses that deploy |
| **One change that does a whole step** | Built, as `POST S/restore`. It puts a release in place of the whole history, may erase the data, and passes a hold, which it keeps. The service is never deleted, so its domains stay, and nothing waits for their retirement. |

`a_replacement_that_is_killed_after_any_change_keeps_a_hold_and_a_domain` kills the command after each of its changes in turn.

## What was wrong at first

- Domains were read from the service's shard. Their listings lie in the shard of the host's name, so only a cluster of one shard got them back. The test on three nodes found it.
- The first design erased a service and then read its data. A damaged backup would have cost the present data too, so all is now read once beforehand.

## Whose name it is

A deleted tenant's name may have gone to another customer, who must not get the first one's secrets. The backup has the number of its ownership, and the command refuses a tenant with another number unless `--as` names it.
A restored tenant has a new number too, so a second run needs `--as`. Nothing tells it from a stranger.
