# A service has a life, and a restore is three fenced steps

## The problem

Testers of 0.6.0 found [twenty ways](bugs/tenant-restore-has-no-fence.md) in which a restore, a delete or a hold went wrong. Most had one cause: a fact had no type.
"Being restored" was a route's prefix and "held" was the newest generation's cause, so the next change wiped either out. "Deleted since" was known only to key-value writes.

## What was built

Each generation's row ends with a `Life`: a state, a hold, and a *floor*, the generation of the last delete or erasure. `Life::after` is the one table of who may do what.
A restore begins with a generation that has no release, writes under that generation, and finishes with a change that names it.

| Choice | Why | Not chosen |
|---|---|---|
| The life follows the generation in its row | A wake reads no further row, and the history tells a restore from a delete, which the check of domains needs | A row of its own. More variants of `Cause`, which would have put the hold back where it was lost. |
| A fill is an ordinary key-value write, and the finish raises the data's fence | Quotas, receipts and expiry are those of any write | A command of its own |
| Changes of 0.6.0 keep their rules in `legacy/changes.rs`, and both kinds make a `Plan` | One function stores a change | A fifth set of branches in one `apply` |
| Calls during a fill get 503 | A sender with a key comes back, and no ledger is asked while the restore amends it | 404, as in 0.6.0 |
| A release that cannot be prepared is stored without an image, and refuses calls | Its data is back, and `secret set` mends it | A flag that gives secrets to the restore, which leaves out code that fails for other reasons |

## Keys

A key's record lies in another shard than its writes, and may belong to a caller of the restored service.

| Option | Verdict |
|---|---|
| The route keeps the restore's generation, and earlier outcomes that wrote answer `lease_lost` | Loses the keys from before the backup, and misses callers' keys and `GET S/calls/{key}` |
| Each replay asks the shards of its writes, as after a recovery | Right, but every replay of a write pays a leader's read for good, and needs that shard |
| **The restore tells every shard which span of the service's log it took back** | Built. A record already lists the points of its writes, and a backup knows its last entry. A ledger reads one more row for each service that a key wrote to. |

After a tenant's deletion, or in another cluster, the ledgers lack the keys. The restore then reads the backup's ledgers and sends each outcome, one command for each key.

## What it costs

- Three or four bytes in each generation's row, and the life in each cached route.
- A restore needs every shard when it begins, and leaves a small row in each for 60 days.
- A guest's publish reads its service's route if its node has none in memory.
- A restore that brings keys reads all of the backup's ledgers, and holds up to 512 MiB of the tenant's responses. Further keys come back as `lease_lost`.
- A restored outcome shows the generation that began the restore.

## What was wrong at first

- A service's masks were read only if its first generation was gone. A restore into another cluster begins at 1, so former secrets showed. The end-to-end test found it.
- A bucket's reader skipped the rows that amend a shard when it was asked for prefixes, so keys that ran during the backup would have been left out.
