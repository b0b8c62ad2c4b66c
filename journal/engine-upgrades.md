# Changing the engine under load

## The problem

Reading the code showed what a start with another fingerprint did. The node marked its native code unusable, and was
ready after at most 10 s, so each call waited for a compile. Services with only an image did not count as lacking
anything, so their interpreter was compiled by its first call. The node's first batches were compiled before it had heard
a peer. And a replica refused a push from another engine, so uploads failed once no engine had a quorum.

## Options

They were compared by argument, and only the last was built.

| Option | Catch |
|---|---|
| The old node runs the new binary's compiler ahead of the restart | Every release must drive the next one's compiler and store its records. The index needs two entries for a name. The operator gets a new step, and deploys between that step and the restart still need the third option. |
| The root announces the next engine, and every upload is compiled for both | The same, and a state in the map that can get stuck. |
| A node with a new engine stands aside until it has its code (chosen) | A shard does without one replica's cells meanwhile, and its first node compiles alone. A cluster of one gains nothing. |

The choice needs no new format, no new command and no knowledge of another build. The store's table of wanted code is
already durable, paged and counted, which makes the work restartable and visible. Going back is the same change.

*Once for the cluster* follows from the order of sources: replicas with the same engine, then the node's own copy, then
the others. A node compiles only 32 components before it asks its peers again, and goes through them in an order of its
own, so replicas that are upgraded together divide the work without agreeing on anything. Three at once made 2,095
compiles where one made 1,551. Dividing by hash would waste none, but would stall on a replica that is away or not
upgraded yet.

An upload in a mixed cluster is compiled by each replica with the other engine. Having one of them compile for the rest
would save little: it concerns only the deploys of those hours.

## Who may stand aside

"Stand aside if another replica is ready" oscillates when all lack code, because standing aside makes a node unready. So
the advert says whether a node *lacks code*, which depends on no other node. One that lacks code stands aside only for one
that does not.

Code that a whole pass could not obtain stops counting. Otherwise one component that is lost, or that the new engine
rejects, would keep all its replicas unready for ever.

## Who compiles what, one node at a time

1. A node that starts with another engine votes and forwards calls, and leaves running them to the other replicas.
2. It fetches native code from replicas that have the new engine. What none has, it compiles from the uploaded bytes, at
   low priority and on all its cores.
3. It is ready when it has everything.

So a shard's first node compiles each component, and the others only copy. Services that [share an
engine](../docs/shared-code.md) need one compile between them. Replicas that are upgraded together divide the work, with some
overlap. A restart in the middle loses only the compiles that were running.

**Deploys go on.** A replica with another engine than the upload's entry compiles the component itself, and the upload
waits for that. A replica that misses it stands aside until it has caught up. A [hot service](../docs/hot-services.md) runs on
an entry only once its code is there, and is forwarded until then. The entry compiles that code itself if no replica has it for the entry's engine.
