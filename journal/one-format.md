# No program writes an older format

## The problem

Release 0.5.0 kept a way back to 0.4.0. Until the operator confirmed the upgrade, it lowered each command to store format 5, which keeps no trace of a deletion or a revocation.
Six of the README's 47 known issues came from that, and one of them gave a name's former owner the next one's data. `cluster status` did not show that a cluster was unconfirmed, so it could stay so for good.

Each fix had to fit the old format too. That led to *countersigns*: entries that did nothing, and whose receipts stood for the missing traces. They needed a queue in every replica, a place in the handover,
a second attempt for RPCs, and an extra read for each of the operator's changes. Three bug files are about countersigns alone.

## Options

| Option | Verdict |
|---|---|
| Keep the unconfirmed time, and warn in `cluster status` | The bugs stay for as long as somebody ignores the warning, and every new command needs an old form. |
| Confirm by itself after some minutes | The same code, and a deletion in those minutes is still unsafe. |
| Never give a name out again | It breaks a promise, and does nothing for names that have changed hands. |
| **Raise the format as the program takes over** | Chosen. The way back across a format is a restore. `--back` stays between releases of one format. |

The old nodes carry a switch out, so the new program had to pass what 0.5.0 checks. It does unchanged: 0.5.0 refuses only a program that reads less than the confirmed format. An installed 0.5.0 that finds
a store of format 7 and no order already gives way to the next program. For that it must read the charter and the order, so both keep their layouts.

## The migration

Old entries must apply as they did, so no rule could simply change. One row in each shard marks where format 7 begins in its log, and has the migration's progress (`state/legacy/migration.rs`).

| Step | Who | What |
|---|---|---|
| Walk | The leader, about 2,000 rows an entry | Revoked tokens become void for good. Each name with an unsealed deletion gets a row that asks for dates, for 24 hours. |
| Seal | The leader, with each tenant's own shard | A deletion that the tenant's shard knows of gets the row that makes it last |

The first plan had the tenant's shard send its standing to all. But a shard that has lost the whole deletion has nothing to send, and nothing could record that a shard is done. So each shard asks for its own copies.
A new shard has none, and costs one entry and no RPC.

The walk could have waited for the owners too. But then one silent shard would hold up the operator's changes everywhere, or leave a window for late repeats. So the rows for dates are written first, for every unsealed name, and the leader holds back
new tokens and the operator's changes only during its own walk.

**Dates are compared as ages.** The edge turns `Torpor-Sent` into an age, and the entry compares that with the group's time since the walk. That clock never gains, so no wall clock is stored, and a leader with a wrong one cannot bar a name for a day.
Only the operator's changes need a date, as a former owner's tokens are void.

## Who is in doubt

A shard shows a deletion that the tenant's own shard lacks. Either the name has a next owner, or a recovery under 0.4.0 has revived the tenant, which is in use. An [earlier fix](bugs/former-owner-gets-next-ones-data.md) guessed, and erased a living tenant.

| Rule | Why not |
|---|---|
| Suspend whenever a shard finds that | A cluster that 0.4.0 had recovered compares its shards for the first time at the upgrade. That would stop tenants that are in use. |
| Suspend unless the other shard has finished its migration | In a restore both run at once. The other shard can finish first, and the doubt is lost. |
| **Suspend if this release took the tenant's own shard back to a state from before the migration** | Chosen. Only that shard's own rows decide, so there is no race. It needed a new form of the entry that reopens a shard. |

A recovered shard reports unsealed deletions before it copies any standing. So it has the suspension before it serves, whichever shard finishes first.

## The switch from the real 0.5.0

Three nodes of 0.5.0 opened a recorded cluster, and 11 or 12 clients called, with keys too, and made changes through the switch. All shared four cores of a busy machine, and the next program was a debug build.

| Stores | Command | Requests | Failed | Slowest call | Slowest change |
|---|---|---|---|---|---|
| Format 6 | 0.6.0 | 4,898 | 0 | 1.06 s | 1.63 s |
| Format 5, unconfirmed | 0.6.0 | 9,642 | 0 | 0.78 s | 1.48 s |
| Format 5, unconfirmed | 0.5.0 | 7,998 | 0 | 0.86 s | 1.50 s |

Afterwards every recorded answer held, and again after all nodes were killed and started by the installed 0.5.0, one with an empty data folder. `--back` was refused by each member's check.

One planted bug, `ReplayByName`, had been caught only in seeds with an unconfirmed cluster, whose recovered shards served at once. It now brings `ServeWithoutStandings` with it.

## What a second reader found

Real clusters of 0.5.0 switched under load while nodes were frozen, emptied or all killed five times. Of 5,265 keys none ran twice or changed its answer, also after a restore. Ten nodes then lost a pool before and after the seals.

| Find | Change |
|---|---|
| The console sends a key and no date, so the operator's rollback got `key_reused` for a day | A change that expects a generation above the name's floor needs no date. A date from the browser would have rested on a third clock. |
| After a silent shard answered, a recovered shard asked only that one for unsealed deletions. So it could serve before it had reported its own. This was found by reading. | It always asks itself too |
| The manual's steps for a tenant in doubt ended with a purge. The next owner then rolled back, and read the former owner's secret. | The steps include a prune. A suspension must therefore go on allowing the operator both. |

## Two later fixes

**A resumed tenant kept its former owner's audit entries and outcomes.** The manual had the operator purge and prune service by service, and nothing erases those two kinds of row for one service.
A new command that did so would have left the operator to guess whose each service is. But the shards know: one that lacks the deletion has only the former owner's rows.
So `resume --new-owner` makes the tenant's shard take the deletion over, as after a recovery, and the ordinary erasure does the rest. That needs the deletion's floor, which the shards' reports lacked.
The suspension lowers a shard's floor, so each reports the highest that it has had, and the tenant's shard keeps the highest of all.

**A new change got `key_reused` in a slow switch,** once in 140 deploys, when a frozen and a killed node made the switch last 9 s. A group's clock stands still while it has no leader, so a change that waited seemed older than the walk.

| Option | Verdict |
|---|---|
| Allow more than 2 s | Any allowance is too short for some switch, and lets a true repeat through |
| Count from the last entry of the old release | The clock stands still from that very entry on |
| **Look for an audit entry from before the change was sent** | Chosen. A deletion erases the trail, so such an entry shows that the name was its present owner's by then. It costs one read, and only after that rejection. |
| **The command dates its request anew if no attempt can have taken effect** | Chosen too, for a tenant with no trail yet. It is what running the command again would do. |

## What is left

- A change still gets `key_reused` if it is older than the walk and than all of its tenant's audit trail, and an earlier attempt of it went unanswered. It may then truly be a repeat.
  `known_issue_a_new_change_that_is_older_than_the_migration_and_went_unanswered_is_refused` is expected to fail.
- A token that format 5 erased with its tenant has left nothing, and the audit trail keeps only a tenant's last 1,000 entries. A repeat with such a token's `secret` makes it again.
- A tenant that 0.4.0 revived is suspended if its shard later goes back to before the upgrade. The two histories look the same.
- The simulator's stand-in for format 5 is a planted bug, which no released program has. So its scenarios are tests (`sim/scenarios/recovery/copies/old_deletions.rs`), and no sweep reaches them.

## What earlier versions lack

| Format | Version |
|---|---|
| `charter.json`, in the credentials | 4. Versions 1 to 3 are read. Versions 1 and 2 have shorter IDs of groups. Version 1 also lacks the origin of the operator's token. |
| Native code | 3. It holds a component, or [its core module](direct-modules.md). |
| Updates of credentials | 1, as the `/v1` of their path. After one, `node.pem` also holds the key, which 0.2.0 cannot use. |
| [Backups](../docs/backup.md) | 6. Versions 1 to 5 are read, and their folders take further backups. Versions 1 and 2 do not record the key of secrets. Version 1 has each key as it was when its own shard was copied. |
