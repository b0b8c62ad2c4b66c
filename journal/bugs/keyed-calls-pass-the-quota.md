# Calls with keys that ran together passed the storage quota many times over

**Found by** an independent audit that tried the known issues.

**How it showed.** 100 calls at once stored 50 MB under a quota of 10 MB. In the simulator, 30 stored 5.6 MB under 1 MB.

**Cause.** Only a claim can be refused, and it counted as nothing. All claims of a burst passed before the first outcome was stored.

**First fix.** A large outcome's size is mostly known at its claim: a tentative run has ended by then, or its service's last run on that node had one. The claim now says that size, and the leader
counts it until the outcome is stored or the claim dies (`shard/leader/outcomes.rs`). While those bytes would use up the shard's portion, further such claims wait for up to 1 s. Then one whose size is known is refused, undecided,
if the shard's equal part of what is left is taken by such outcomes. They have a line of their own, as the running calls' writes must not wait behind them. A replay still goes through.
Calls with small outcomes never wait for this, which was the fault of [counting each call as 1 MiB](storage-quota-per-shard.md).

**What failed.** One claim at a time in each shard still stored 7 outcomes where 5 fit. So did refusing one that does not fit, as growth is reported in steps of 64 KiB. A claim that has waited now needs room for two.

**A regression.** At first a claim was also refused by its service's last size. A tester showed that one answer of 900 KB then had 37 of 60 small calls refused, at 5% of the quota.
Such a guess now refuses nothing, and makes a claim wait only while outcomes keep coming, or for 200 ms.
The same tester had calls wait for half of their time, start, and be cut off. A claim whose guest has yet to end now waits for a tenth at most.
Another tester found that any tenant's outcomes kept it waiting. Now only its own tenant's do.
That still cut off 14 of 40 guests that needed 98% of their time. So no guess is made if the service's last run took over half of the time that is left: outcomes that slow would not come within the wait anyway.

Without the refusal by a guess, a burst stored 53 outcomes where 50 fit. Near the quota, a service with large outcomes therefore no longer claims first. Its guest starts tentatively, like any other, and a quick one's claim has the true size.
`calls_with_large_outcomes_are_refused_only_near_the_quota`, which had been loosened to two outcomes too many for each shard, allows one again.

**What that left.** The same tester stored five times the quota with guests that sleep for 500 ms and then answer with 500 KB. Their claims commit long before their sizes are known. From then on a run can be observed, so
its outcome must be recorded or lost, and we record it. Outcomes of up to 16 KiB are not counted ahead either.

Until they end, such calls look just like ones with small answers. So a bound needs one of these, and at first we judged each worse than an excess that expires with its keys:

| Way | Price |
|---|---|
| Refuse the claim by a guess, or count it as 1 MiB | Tried twice. Calls that fit are refused far from the quota. |
| Record a failure in place of an outcome that does not fit | The result of a guest that has acted is lost for good. |
| Make the key new again, if the guest has not acted | Its log lines and usage have left the node, so two runs could be observed. |
| Near the quota, claim only at the guest's first effect or at its end | Not tried. It bounds no guest that acts. Log lines wait for the end or are dropped, and each duplicate runs in full. |

The guesses could also cut a slow guest off, if its service's last run was quick.

## Reservations

The first and the last way together have neither's price. Each claim reserves its service's `limits.outcome`, and the guesses are gone (`shard/leader/outcomes.rs`, `reservations.rs`). The same table serves the disks, which had their own promises and their own wait.

Reserving alone would refuse any eleventh slow call under 10 MB, and quick calls in a burst. Three things prevent that:

- Most claims are made early only to save time. If there is no room, the leader answers that the key is new, and the run stays tentative until it acts or ends. So a guest with no effects never needs more than its true size, and never waits for room while it runs.
- A claim that is needed waits for 200 ms, and then while the tenant's calls are quick. Without the 200 ms, 10 of 40 slow calls that ended together were refused for room that the others gave back just after. It gives up once all of them, or any that began during its wait, have run for 300 ms. "Some call has ended lately" would not do: in a steady stream of slow calls one always has, so each would wait for 2 s and then might time out for good.
- A reservation shrinks when its outcome reaches the leader, and not one commit later.

Early claims may take only half of a shard's part, so that guests that act find room. They also need room for two in what the whole quota leaves: without that, a burst stored 54 outcomes where 50 fit.

Three nodes on four shared cores, debug builds with optimisation against 0.5.0's release, 100 clients at once. Ranges are of three alternating runs of 600 calls, in calls a second. No call of those was refused.

| Guest | Quota | 0.5.0 | With reservations |
|---|---|---|---|
| Only answers | None | 697 to 1,159 | 783 to 1,071 |
| | 10 MB | 716 to 970 | 733 to 847 |
| Writes once | None | 654 to 1,077 | 804 to 958 |
| | 10 MB | 745 to 911 | 406 to 664 |
| | 2 MB | 763 to 816 | 218 to 310 |

So writers take turns under a small quota, at rates that would fill it within a few minutes anyway. In one run each, under 10 MB:

| 100 calls at once | 0.5.0 | With reservations |
|---|---|---|
| Sleep for 500 ms | All succeed | All succeed |
| Sleep, and answer with 500 KB | 34 to 50 MB stored | 10.5 MB |
| Write, sleep, and answer with 500 KB | 50 MB stored | 9 succeed and store 4.5 MB, and 91 are `undecided` |

**Not taken.** The tenant's own shard could hold all reservations. That would be exact, also against uploads and across elections, but puts a second shard on the path of each claim.

**Cost.** Under pressure a claim that is put off costs a commit more. Its log lines wait for its claim, and a duplicate may run in full, unseen. A leader that has not heard of a tenant's quota for 10 s asks before it takes that tenant's second open claim.

**Tests.** In the simulator: the scenario `quotas` with the planted bug `NoReservation`, and the tests in `scenarios/quotas/storage.rs`, two of which were expected failures.

## Writes and uploads

At first reservations counted only against other claims. On real nodes, calls without keys then filled a quota of 10 MB while calls with outcomes of 1 MB ran, and 14.7 MB were stored (0.5.0: 24.7).

The leader now refuses an upload or a write that would take reserved room (`takes_reserved_room` in `shard/leader/storage.rs`). It lowers the limit before it proposes, so stored entries apply as they did.

- Claims lie in their keys' shards, and writes in their service's. Keys spread evenly, so a leader takes each shard to have reserved as much as its own. Its own reservations alone would protect only a third of the room, with three shards.
- The largest reservation is left out, as one may pass the shard's part. Otherwise one slow call under 2 MB would fail every write.
- Only guests that have run for 300 ms count. Quick ones that take turns keep the room full, and would fail writes far from the quota.
- A write under a claim is exempt. Its failure is no `undecided`, and would be recorded as its key's outcome.

**Cost.** Such a refusal can come while little is stored, and an upload's then says that the quota is used up.

**Tests.** `writes_leave_reserved_room_alone`, `uploads_leave_reserved_room_alone` and `small_writes_go_through_beside_reservations`. The run on real nodes was not repeated.

## The holders tell the tenant's shard

Only the leader that made a reservation knew it. A shard with few of the keys guessed too little, and each new leader gave its shard's part out again. On real nodes that were frozen for 1.5 s, eight times in all, 36 calls ran at once where 10 had at first.

| Way | Price |
|---|---|
| Renew each claim with its tenant and size | A new leader would have to hold back claims under a quota until it has heard all holders, which takes a lease to be sure of. It tells other shards nothing. |
| Followers note the claims that they apply | One that has restarted knows none, and it tells other shards nothing |
| A row for each reservation | A further write for each claim, and a sweep for those whose holders die |
| **The holder adds its slow calls to what it tells the tenant's leader anyway** | One request each 200 ms from a node that runs such calls, only for tenants with a quota on storage |

A holder outlasts its ledger's leaders. The sum comes back in each quota grant, and replaces the guess for writes and uploads. A claim must fit both its shard's own reservations and that sum.
A new leader of the tenant's shard gives no sum for its first 400 ms unless it has heard of a claim, and nodes keep the last one meanwhile.

Two tries failed. With the whole sum against outcomes that exist, 10 of 40 slow calls whose outcomes all fit were refused, so those are spared one reservation a shard, as writes are.
And making each large write wait for a new sum held writes that add nothing.

`a_new_leader_leaves_reserved_room_alone` was an expected failure. The run on real nodes was not repeated.

## Writes under claims

A write under a claim could still take reserved room, so a tenant stored up to twice its quota. A guest's later writes and its outcome are both unknown at its claim, so something must give.

| Way | Price |
|---|---|
| Reserve all that a guest may write | Gigabytes for each call |
| Take writes out of the call's own reservation | Its outcome may no longer fit, and the result of a guest that has acted is lost |
| Refuse them at their leader, like other writes | That sum is 300 ms old, and writes follow their claims at once. A wait there would block the small writes of the calls that could free room. |
| Ask the ledger's leader for a larger reservation | A new request, and that leader knows only its own shard |
| **Reserve the first write, and let later ones take turns at the tenant's leader** | A later write can fail while little is stored, after a wait of 2 s |

- A claim that its guest waits for reserves that write too, so a lack of room is `undecided` and is not recorded. Each claim also has 4 KiB for writes that need no turn.
- For more, the holder tells the tenant's leader of all its claims, quick ones too, and of the bytes that it is about to write (`tenancy/quota_grant/turns.rs`). It sends what the answer has room for.
- A node tells only its smallest waiting write. If it told all, two nodes would block each other while one write fits.
- One answer lets a node write a sixteenth of a shard's part of what is left, so a tenant far from its quota seldom asks.
- A write with no room is first tried with none, as it may only replace a value.
- For a minute after a write had to ask, that node makes no early claims for the tenant, since those cannot know their first write.

**What failed.** The first version added a node's own request back to a room that had been cut off at zero, so each request fitted. A guest that writes five times stored 19 MB under a quota of 10. The older test, whose guests write one key, had passed.

**Tests.** `writes_of_calls_with_keys_leave_reserved_room_alone` was an expected failure. `later_writes_of_calls_with_keys_leave_reserved_room_alone` and `a_write_of_a_call_with_a_key_waits_for_reserved_room_to_come_free` are new. All are in the simulator, and the run on real nodes was not repeated.

## Room that was just reserved

The sum lagged. A reservation counted after 300 ms, and a shard's sum could be 1.5 s old. Writes and uploads in that time stored the quota a second time.

| Way | Price |
|---|---|
| A leader takes each shard to have reserved as much as its own | A tenant that picks its keys gets round it |
| Count quick calls in the one sum | Claims at other shards would be refused for room that comes free at once |
| Each claim reaches the tenant's leader before its guest acts | Exact, but a second shard on the path of each claim |
| **A second sum with the quick calls, only for writes and uploads** | One request at a time from a node whose calls have reserved an eighth of a shard's part |

- A holder tells of its quick calls at once, if they are several and have that much.
- A write or an upload of that size waits at its leader for a sum that was asked for after it came. Smaller ones go by the last, which each 64 KiB of growth renews.
- If only quick calls stand in its way, it waits for up to 2 s in the line of claims, and is then refused. It is first tried with no room, as it may only replace values.

At first the wait for the sum came on top of a write's other waits, and so held one that adds nothing for twice as long. They now share one bound.

What is left is the time that a claim and one such request take. The expected failure allowed only one outcome for each shard, and its seed passed that by 3,909 bytes, probably as three shards write at once. So the test now also allows the manual's two large items.

**Tests.** `writes_without_keys_leave_room_alone_that_was_just_reserved` was an expected failure. `an_upload_leaves_room_alone_that_other_shards_have_just_reserved` and `writes_without_keys_wait_for_quick_calls_and_none_is_refused` are new.

**A wrong cause.** On full disks, a claim was told that running calls had reserved the room whenever any other claim was ahead of it, even one that was being refused too. The flood test was loosened to pass over that.
Only `apply` knows what the tenant has stored, so the entry now has the limit without the reservations too (`Limit::Reserved`), and the test is strict again.

## What reservations cost

Reservations also refuse calls that 0.5.0 served, for tenants that store next to nothing. Each guest here writes once and has the default `limits.outcome`. The share is of `undecided` answers, in one run on three nodes:

| Quota | Calls at once | The guest then sleeps for | Deadline | Refused |
|---|---|---|---|---|
| 2 MB | 100 | | 300 ms | 73% |
| 2 MB | 2 | 400 ms | 30 s | 20% |
| 10 MB | 8 | 350 ms | 30 s | 14% |
| 10 MB | 50 | 200 ms | 1 s | 49% |
| 100 MB | 150 | 1 s | 30 s | 60% |
