# When a node is ready

## The problem

`/readyz` tells a balancer where to send calls, and an operator that the next disk may go. Six tests by independent audits showed it wrong in both directions, and three of them lost
acknowledged deploys. Five earlier fixes had each added a guard or mended one. By then four guards decided, and each could give up:

| Guard | Covered | Gave up |
|---|---|---|
| A replica's wait for code | A start, and a rejoin | After 10 s in which the count of wanted code did not fall |
| The audit | Damage | After 60 s |
| Standing aside | Falling behind | After one pass that obtained nothing, or if no other replica was better off |
| Being stuck | A full disk | After any store that succeeded, even one that wrote nothing |

They gave up because code may be gone for good. A verdict on lost code existed, but it needed all other replicas to be ready, so it could not end their waits.
All four also counted missing native code, which is no loss.

## The rule

A node is ready only once it has every upload that its shards name, or all replicas have denied it. `core/src/code/audit.rs` is the one place that decides. No timer ends that wait.

| Place | What it does now |
|---|---|
| A start | Always compares rows with code, whatever the packs' checkpoint says |
| A replica that rejoins, catches up, or stops being a learner | Needs a count that began afterwards, unless nothing is wanted |
| Damage, deleted packs, a replaced folder | Starts a count at once |
| A slow or failing fetch, a full disk, a call that gets no code, a collection that misses some | Starts a count, at most every 2 s |
| A count that fails | Is repeated. It used to report that nothing was missing. |
| A change of engine, a restore for another engine, damaged native code | The record holds its upload, so nothing is owed |
| A peer that has the upload and no native code | Gives that record. It used to say that it lacked the code, which would now be a denial. |
| The verdict on lost code | Needs the replicas to answer, and to know no newer map. They need not be ready. |
| A read that gives an error | Is no denial, at a peer or at the node itself |
| A replica that was given up returns | Ends all denials |
| The search for lost code every 10 s | Leaves the denial standing. Otherwise one replica's outage would make all others unready. |
| Owed uploads behind a long pass of compiles | Get a batch of their own |
| A full disk | The core takes it for full until a fetch brings something, or nothing is awaited |
| A switch | Resumes its clients whatever code is owed |
| Standing aside | Only chooses who takes calls. It still keeps a node unready in a rolling change of engine. |
| Moves | Use the count of awaited code, as before. New replicas now read their disks too, before a move that lowers the quorum. |
| `torpor up`, `cluster upgrade`, `cluster status`, the metric `ready`, handing over a lead | Read the same flag |

## Passed over

- **Unready whenever any upload is missing.** A quorum acknowledges an upload, so a replica often learns of one just before it has it. During an import all nodes would keep leaving their balancer.
  That upload is on a quorum without this disk, so nothing is lost. A timer of 3 s therefore starts that wait, but none ends it.
- **A second probe for "rebuilt".** Operators' scripts already wait for `/readyz`.
- **The packs' position in the store**, to spare the count at a start. That changes what is stored, and misses lost slots of the index.

## Costs

- A start reads all rows of code once before the node is ready, with one lookup in the index for each.
- A node that lacks an upload stays unready while a replica that might have it is down, until the root gives that replica up.
- A node that has lost more than 65,536 uploads for good is not ready until they are uploaded again or pruned.
