# Ways back: what a rollback takes along

## The problem

A rollback repeated one earlier generation, whole. On real processes that gave four surprises:

| Input | Got |
|---|---|
| A bad canary at 10%, then 50%, then 100%, then `rollback` | The generation before: 47 of 100 calls were still bad |
| A bad deploy, `secret set`, `rollback` | The generation before: all calls were still bad |
| `secret set` over a leaked value, then `rollback` | The leaked value |
| `delete`, then `rollback` | The service, with empty stores |

The simulator had checked only that a generation ran one of the versions that it might hold. It even required a revision's
secret to go back with its code. These choices were made by argument.

## Where a bare rollback goes

A generation is one step, and several steps make one release. So the target is a *revision*: the stable one if there is a canary,
and otherwise the newest stable one that differs in more than its secrets. With none, the rollback fails, since exit 0 would say that
something had been undone. Only a deploy of the same revision again can still be undone, because a script cannot tell that it was the same.

| Option | |
|---|---|
| The command picks a generation | It needs one without a canary, which a long rollout may have pushed out of the history. Other clients would each repeat the rule. |
| **The shard picks** | Built. It is one step, and runs in the simulator. The command still guards it with the generation that it read, so two people who roll back at once do not undo each other. |
| Each further rollback goes further back | Not built. Scripts rely on a second rollback undoing the first. |

## Secrets

Every way back keeps the secrets of the stable revision, and a rollback names those that the old code now lacks.

The hard case is `deploy --canary --secret`. We first kept the canary's value when it was dropped, in case it had replaced a leaked one.
Then a wrong value that broke 10% of the calls broke all of them after the rollback. So it goes with its canary. That revives nothing,
since the stable revision had the old value all along. A leaked value is replaced by `secret set`, which reaches both.

## Data

A delete now leaves the data and only fences the older activations, by a number at the end of the service's account row. The two
reasons for erasing it at once still hold, and have their own answers: a deploy erases it, so that a new service never reads a
stranger's keys, and a purge frees the quota. An index of deleted services for the count of storage was written and taken out
again, because the account row is enough.

## Old log entries

A replica may apply an entry of the last version after the upgrade, and must then do what its peers did before. New variants of
`Change` would have altered the digests in stored receipts. So the log's command has a new variant instead, and the old one
is applied under the old rules.

## What the simulator shows

A checker now works out each generation's revisions and secret from the acknowledged changes. Of 200 seeds on three nodes, it catches
revived secrets in 45, and a rollback by one generation in 17. A delete that erases data is caught in 5.

It also found a fault in the first version, in 2 of 400 seeds. When the bound on the history was lowered, each change dropped the two
newest generations beyond it. That left a hole, and a bare rollback went past it to an older revision. Now all beyond the bound go at once.

## A bare component

It keeps the settings of the revision that it replaces. The command reads them and sends them back under `If-Match`. The API
still takes a body as the whole revision, so that a script can go on dropping a grant by leaving it out.
