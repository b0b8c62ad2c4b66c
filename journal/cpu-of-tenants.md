# Seeing and capping a tenant's CPU

**The problem.** The console ranked tenants by calls, so a miner with 28.9 s of CPU came sixth, behind a tenant with 0.29 s. No quota capped the sum, a tenant could undo the delete of its service, and a bill took one request for each tenant.

## The ranking

| Where to count CPU | Why, or why not |
|---|---|
| In the reply, at the entry, with the call's other figures | A miner would hang up, or work after its response |
| In the usage rows | They have only totals, and every shard would have to read all of them twice |
| **At the holder, with the usage, and into the node's history once a second** | It counts what is billed |

So a service's CPU and its calls lie on different nodes. One round of each node's highest would show a miner with no calls. The first round therefore only finds candidates, and the second sums them on all nodes.

## The quota

The tenant's leader could go by the reports of usage, and say "stop". Those are 2 s late, so a miner would have whole nodes for seconds and then nothing. Each node instead gets a share, by the code that divides the rate of calls.

CPU is known only afterwards, so it is a debt. Three things close the ways round it:

- Running calls count with the mean of the latest ones. Otherwise any number could start while the debt is low.
- A node that is owed goes on asking for a share, though it has no calls. Otherwise a tenant could run up a debt at one node after another, and each would be paid off at the whole quota.
- The debt has no ceiling. A tenant can still lower its mean and then send a burst, but it gains nothing over time.

## The hold

A row beside the route would need its own barrier, audit entry and place in backups. As a generation with the cause `Hold` it has all of those, and "is it held" is the cause of the newest one. It has the suspension's code, so keys stay undecided and firings are refused by the rules that exist.

## Usage by day

The row's key begins with the day, so a month is one range in each shard. It names the ownership and stays after a deletion, as a last bill needs it. Nothing expires it: a tenant's year takes about 25 KB, and a wrong clock must not erase bills.
The reporting node dates its report by the median of the wall clocks.

## Tests

The scenario `tenants` holds and lifts beside its faults. Random seeds draw the quota, and check that each tenant's days add up to its total.

## What a second reader found

Under a quota of 20 ms a second, plain calls, calls with keys, hang-ups, bursts and new names each got 1.0 to 1.2 s in 40 s. Thirty jobs that began together got 3.3 s, and were then refused.

A hold did not cover domains and channels. With the tenant's token, `domain add other HOST` took a held service's domain, which then answered 200 again.
A domain's row lies in its own shard, which cannot read the service's generation. So the edge now reads the name's row and then its owner's generation, directly before each attempt to bind it.
That costs a tenant's `domain add` two reads, and its publish one. Another tenant that proves the name in DNS can still take it, and a certificate belongs to the name, so neither is held.

`CpuUse` kept a debt by the tenant's name alone, so the name's next owner got 429 for 100 s with no call of its own. An account now has the number of its ownership.
A node with no calls could be given a share of one microsecond, and then refused a tenant that used half of its quota. A share that was all that the node asked for now refuses nothing until it has asked again.

Usage by day stayed exact through nine kills and two restores.
