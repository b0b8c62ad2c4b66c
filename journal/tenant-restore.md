# One tenant comes back by ordinary requests

## The problem

An operator who tried 0.5.0 had to restore everybody to a spare cluster and copy one tenant out. The copy fired another tenant's schedule a second time, and secrets came out only by code that printed them.

## Options

They were compared by argument, and the chosen one was then tested on real processes.

| Option | Verdict |
|---|---|
| A command in the log that writes a backup's rows | It would keep history, jobs and outcomes. But each row has totals, expiry rows, log indexes and times of another group's clock, so every kind of row would need a rule for that, for good. It would also pass no quota and no fence. |
| A spare cluster with schedules off, and a copy from there | Needs room for all tenants, to get one |
| **Read the rows in the command, and send uploads, deploys and writes** | Built. Nothing is added to the log, so every promise holds as for any client. Secrets are opened and sealed again, which another name needs anyway. Code is compiled by the cluster, so no native code of the backup runs. |

The price is that history, jobs and outcomes stay behind, and that it goes at the pace of one client.

## No guest sees half of its data

A write needs a generation that has its store, and that generation would serve at once.

| Option | Verdict |
|---|---|
| Suspend the tenant | Stops its other services, and refuses the deploy too |
| Deploy, and then put the service on hold | Calls and ticks run on empty stores in between, and may write |
| An empty site as the first generation | Its 404 is a success, which a key would record |
| **The real revision, with one route that has a random prefix, and no schedules or jobs** | Built. Calls are refused. It has the same image as the final generation, and its prefix marks a restore that was broken off. |

A prune then drops that generation, or a rollback would go to it.

## What was wrong at first

- Domains were read from the service's shard. Their listings lie in the shard of the host's name, so only a cluster of one shard got them back. The test on three nodes found it.
- The first design erased a service and then read its data. A damaged backup would have cost the present data too, so all is now read once beforehand.

## Whose name it is

A deleted tenant's name may have gone to another customer, who must not get the first one's secrets. The backup has the number of its ownership, and the command refuses a tenant with another number unless `--as` names it.
A restored tenant has a new number too, so a second run needs `--as`. Nothing tells it from a stranger.
