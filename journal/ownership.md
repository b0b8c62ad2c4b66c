# Ownership of a name, and the life of a change

## The problem

Testers found fourteen bugs of two kinds, most beside an earlier fix of the same mistake.

- A tenant was known by its name alone. The design relied on erasing all that it had left before the name was free. Whatever came later, or was not erased, met the next owner.
- A change was checked for lateness once, and two receipts were named after things that a node had added.

## Rule 1: each ownership of a name has a number, and whoever uses what was left compares it

`Ownership` has the number of the deletion before it, and the floor of its generations. The floor alone does not do: it stays where it was if the deleted tenant had no service.

| What is left | Carries | Is compared |
|---|---|---|
| Receipts of quotas, tokens, orders, prunes, key-value writes, domains and certificates | The number | When a repeat finds one (`state/once.rs`) |
| Receipts of an erased domain's certificate | | The erasure voids them, as they may name no tenant |
| Receipts of the operator's changes | | They are charged to the tenant, so the erasure leaves a trace of each that names nobody |
| Late claims and key-value writes | Their generation | When they are applied (`tenants/erased.rs`) |
| What a key's writes leave for a recovery | The number, in the row's key | |
| Outcomes | Their generation | By the ledger, and by the holder against its route |
| Generations that a recovery brought back | | By each read of a service or its history |
| Routes, subleases and running calls | The ownership (`Route`) | By word of a deletion, which names the next owner |
| Calls to services | The last order and the last deletion | By the callee's holder (`call/caller_owner.rs`) |
| Log lines, records and counts | Their generation | By the same word, and by each read |
| Unreported usage | The ownership | By the meter, whose tab is one owner's, and by the tenant's shard |
| Entries of `tenant_networks`, and idle outbound connections | The number (`Owner`) | At each dial |
| Standings in a recovered shard | | The shard asks for all of them before it serves |

A receipt of an earlier owner gets `key_reused`. Replaying it drops the next owner's request, and ignoring it lets a late repeat act on the next owner. The two have the same bytes.

Cached quotas carry no number. They are asked for again after 1.5 s, and a deletion takes over 4 s.

## Rule 2: a change has one expiry, and its receipt is named by what the client sent

| Place | Now |
|---|---|
| The head, the body, a wait for turns, a DNS proof, an ACME registration, a wait for a retirement, the steps of a key-value write or of an upgrade | One expiry, in the seat of each step |
| Quota charges and commands | The token lease ends with the expiry, and the leader checks that |
| Uploads | Have none once they are read |
| Time in a proxy | `Torpor-Sent` |
| The receipt of a domain | One name, with or without a proof |
| The receipt of an ACME account | Named by the request's body |

The other receipts' names were read, and hold nothing of a node's.

## The stored format

Until format 6 is confirmed, a log may hold only what 0.4.0 applies alike.

| Option | Verdict |
|---|---|
| The number in each receipt's token | No new entry, but a late repeat then finds no receipt and acts on the next owner. |
| The leader keeps all standings in memory, and checks before it proposes | Nothing bounds them, and the receipts of changes would still be erased. |
| A new form of each of seven commands | Seven lowerings. Old receipts have no number, and would need a guess. |
| **A new form of the erasure alone, which leaves a row** | Chosen. Other commands act on the ownership only where that row is. |

So a receipt with no number belongs to whoever had the name before its first such erasure. That is exact for those of 0.4.0, and a name that was never deleted stores the same bytes as before.
`Command::lowered_to` is the one lowering. Until the format is confirmed, a deletion leaves no row, and a recovered shard serves at once. All checks in messages and reads hold in both formats.

## A recovered shard

[tenant-lifecycle.md](tenant-lifecycle.md) had rejected waiting for all shards, because one that is down would keep all tenants out. I built that first all the same, on the guess that a recovery leaves no shard down.
It does, if a shard has no survivor, and a test of quotas showed it. Now the shard waits 3 s, and then refuses only the tenants of the shards that were silent.

## Terms of an entry

Later fixes needed new rules for five more commands. So each entry of format 6 that no call makes has *terms* after its command (`state/entry.rs`): the RPC that brought it, and its sender's premise. A command without them applies as in 0.4.0, so none needs a new form.
