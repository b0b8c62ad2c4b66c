# Background work and other tenants' writes

## The problem

A rebuild, a tenant's deletion or a large tick raised the p99 of others' writes from under 10 ms to between 180 and 300. The target is 30.
`torpor-bench scenario background` now plays all three beside calls with keys, each of which is a commit.

## What we found

Three nodes shared three or four cores of a machine with a load of 100 or more. With no background work the p99 was 15 to 55 ms there, so these runs cannot show whether the target is met.

| Work | Finding |
|---|---|
| A tick of 60,000 services | It took 2.3 of 3 cores. Each shard keeps 32 firings under way, whatever that costs others, whose writes had a median of 24 ms against 5. Single entries of 14 bytes took 10 ms of CPU. We took those for sweeps, but their size and times fit `ReserveDue`, which moved 1,024 ticks. |
| A deletion of 30,000 | The one thread that applies entries took half of the node's CPU. A step takes up to 9 ms, but all shards took theirs back to back, so a write waited for a step of each. |
| A rebuild of 60,000 | It took a second, and others' p99 stayed at 12 ms. The rebuild of large values, which gave 181 ms, was not traced, and the scenario does not play it. |

Syncs were not the cause: with the store in memory, the figures were as bad.

## Ticks

| Option | Verdict |
|---|---|
| Shrink the window as firings' overhead grows | Not built. A cold disk or a far zone would shrink it too. |
| Rest after a claim that was slower than the quickest, while several tenants write | Chosen. A claim is a commit, so it sees what others' writes see, and distance cancels out. |

With 20,000 ticks, one run each: a p99 of 230 ms without the rest and 102 with it, and a median of 27 and 21. The tick took 13.4 and 9.7 s, so the machine was busier in the first run, and some of the gain is the machine's.

An entry also reserves at most 256 ticks now. That was not measured by itself. With both changes and at a load of 34, one tick of 15,000 still gave a p99 of 94 ms against 9.5, and 84 ms for calls without keys. Those make no commit, so we suspect a lack of CPU, which nothing here rations.

### Rests cost ticks their grace

A second reader gave one node 9,600 ticks beside two tenants' writes, and made every other sync take 15 ms. The last tick started after 2.9 s, against 1.1 s in 0.5.0.
With a grace of 2 s, 2,788 were missed, and none in 0.5.0. The rest did not ask how much time the ticks had.

A shard now rests only if the longest rests for all its waiting ticks would take at most half of the grace that its last claim had left.
In one pair of runs with debug builds and a grace of 5 s, 2,312 ticks were missed before that and none after. The writers had a p99 of 146 and 136 ms.
With the default grace, a shard with up to about 16,000 ticks still rests.

## Deletions

| Option | Verdict |
|---|---|
| Smaller steps | Needs a new command, as a stored entry must end where it did |
| Each leader rests after a step | Not built. A follower applies the steps of all its leaders, which would still come together. |
| One shard in five takes a step at a time | Chosen. Every shard still gets its first step at once, so a small tenant goes as quickly as before. A shard that falls silent amid its steps holds the others up until the order begins anew. |

With 15,000 services the p99 was then 19.6 ms, against 13.3 with no such work, and the deletion took 7.5 s. That is one run at a load of 34. The runs before the change had 132 and 191 ms against 80 and 38, with 20,000 services at a load of 100, so they are no fair comparison.
