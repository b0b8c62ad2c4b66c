# Records and counts of calls

## The problem

A canary that answered 500 to a fifth of all calls showed as "Succeeded 100%", and calls of 2 s as 210 µs. [Activity](console.md) counted by tenant, took any guest's answer for a success,
and timed only what lay outside the guest. A fix could add no message for a call, nothing for a dormant service, and 2% of a call's CPU.

## Where they are kept

Only the last option was built.

| Option | Verdict |
|---|---|
| At the holder | It never sees refusals, hang-ups or the time on the way, and a lost holder takes the record of its failure along. |
| At the entry, in the core, as activity was | With thousands of services in a slot, merging, evicting and summing would hold the core's lock for milliseconds. |
| **At the entry, in the driver, on one thread** | The core only gathers. The history is plain code with no I/O, which the simulator runs too. |

A call thread adds to its own batch, with one look-up. Batches are collected before each read, so `torpor requests --id` works directly after the call, and a test can demand exact counts.
Activity is now a sum of the same batches, and its own tables are gone.

## Which records stay

A ring of the latest loses the one failure among a million successes. A heap of the slowest fills with the morning's wakes, and then needs ageing. So records fall into nine classes by status and duration,
and each class keeps its latest. What is rare then lasts longest, with no threshold to choose for a service.

Cutting the largest tenant, as logs do, is fair but fails with many: 40,000 tenants in 32 MiB would each have 800 bytes, too little for the one with a canary. So the level has a floor, below which the least recently called go whole.
Whatever loses counts remembers up to when, and a verdict on such a window is "unknown".

When the room for counts is full, the largest tenants are cut down to a 128th of it each before any tenant loses all.
Tenants of which a node has seen only refusals share an eighth of that memory, and one tenant's share of the disk.

## A name's next owner

Each count and record lies under a generation, and each read brings the [floor](tenant-lifecycle.md) of the present owner. A refusal has no generation, and those of a deletion go on after the word to forget has come.
Wall clocks could tell them apart, but may be wrong. So such a call takes the newest generation that the node had seen when it arrived. The price is that a next owner's first refusals on a node are hidden too.

Logs went on with a floor of zero when the tenant's shard was slow to give it, on the guess that only the operator's token could have passed then. But a token's check waits longer. Now a tenant's read fails instead.

## Replays

A replay must name the call whose lines are in the log, and the revision that ran. So a key's outcome stores both, in about 45 more bytes. The tag of its first field tells the new layout from the old, which keeps its bytes.

## Time in host calls

The holder times them, and not the cell host, because the call that matters most is cut off at its deadline by the holder. The price is that an open connection counts as a host call while the guest computes.

## What is left

The cost for a call has not been measured against its 2%.
