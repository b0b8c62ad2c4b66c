# Effect fences: nothing acts after its call is given up

## The problem

We fenced results, and believed that we had fenced effects too, because a key-value write carried the end of its route
lease. But four parties can end a call, and the route lease belongs to none of them:

| Who gives up | When | What the guest did next, on real processes |
|---|---|---|
| The ledger's leader | The claim is not renewed for 2 s | Renewals had no answer, so the holder never knew. A counter read 47 after the final `lease_lost`, and 62 a second later. |
| A shard's next leader | At once, for every claimed tick | A drain with no fault recorded `lease_lost` while the firing ran on. |
| The entry | At the deadline | The holder counted from the dispatch's arrival. With 200 ms on the link, a write landed over the client's next one. |
| The entry | At once, when a link breaks | The holder hears of it later, or never. |

## Why 100,000 seeds missed it

- **The checker encoded our design, not the promise.** It let a write land until its deadline, or until its node had been cut off
  from *everybody* for a lease. It never looked at what the client had been told.
- **No guest was in the state.** Those that used data had no key, were no firing and no callee, and made all their operations in
  their first 600 ms. A failure takes 2 s to come.
- **Nobody asked twice.** A ledger closes a claim only when a second request looks at it.

The rule now goes by reports alone (`sim/observer/effects.rs`), and five planted bugs show that it fails when it should.

## The choice

An effect carries a *fence*, the first end of all the leases that its activation runs under. Whoever applies the effect checks it, and
whoever gives a lease reports no failure before that lease's end. Everything is by time. We drew a design in which a holder confirms
that it has stopped, so that failures come sooner, and left it out: it needs the timed path as well.

### The entry's patience

| Option | Why not |
|---|---|
| One lease for each pair of nodes, from the echoes that exist | It cannot end one call. After a broken link the pair is soon well again, and the entry would need a confirmation. |
| The entry grants 2 s with the dispatch, and renews | The entry does not know the service's `timeout`. When the holder is silent it takes another replica's word, and must answer within 50 ms of that. The two can be on different generations. We tried four rules to make that word safe, by history, by time and by log index, and each had a hole or gave up the deadline during a rollout. |
| The dispatch grants nothing | Each forwarded call with an effect pays a round trip. |
| **The dispatch grants 40 ms, and the holder asks for more when an effect needs it** | Chosen |

The question carries the timeout that the holder has pinned, so every longer grant is made by an entry that knows the real deadline.
No table of changes is needed. A guest with no effect never asks, so it costs no message, and its entry can still report a dead
holder at once. A forwarded guest that first acts after 20 ms pays two messages and one round trip. On the entry's own node the
question is free.

Short fences mean that effects can outlive them in good health. So a fence that passes is no error: the write is sent again with the
same token, the outbound request comes back unsent with its connection kept, and the callee asks its own entry, which asks its caller's
leases. Guests see none of it. That deleted the leader's rejection of late writes, and an error that guests had to handle.

### Claims

A renewal is now answered, after a quorum has confirmed the leader. A claim that has run out at its holder stays so. We first let a late
answer revive it, until we saw that a new leader renews *any* claim in its first 2 s, also one that its predecessor has closed. The price: a
keyed guest whose claim took over 2 s to commit is stopped at its first effect. One without effects still succeeds.

### Firings

Making a new leader wait 2 s before it records inherited ticks would have been safe, but it delays every schedule of the shard, and a drain
still loses its firings. Instead the node that claimed a tick keeps it, and renews it with whoever leads, exactly like a key's claim. The new
leader claims its own ticks at once. That removed two waits with four constants: a stopping leader's and a moving shard's search for a moment without firings.

### What else had to wait

- **The holder's own verdict.** A host that dies, or a guest that traps, can leave a write or a callee under way. The failure waits for their fences.
- **Reads.** A write can be in the leader's log when its call fails. A read that comes while such a write is past its fence goes through the log.
- **Late successes.** A receiver used to turn a late result into `lease_lost` on the spot. If the guest goes on after its response, the receiver
  now lets the lease run out first. For the same reason the entry's core makes the last check of such a result, and not its edge.
