# What the simulator found

All times here are simulated. No seed is given, because seeds change meaning with the code.

## Bugs in the nodes

| Symptom | Cause | Fix | Kept as |
|---|---|---|---|
| A client was told that its keyed call had not run, although a duplicate had got that run's result. One random seed. | The claim that carried the result was never answered. Its repeat found the record expired and the route lease lapsed, so the holder recorded a refusal. | After such a claim it records `outcome_unavailable`. | `expired-claim`, whose first seed fails without the fix |
| A forwarded call with no timeout of its own got no answer for over 70 s. 17 of the first 1,200 seeds. | The duplicate filter took an envelope that another had overtaken for a duplicate, and dropped it. No link had broken, so nobody gave up on the call. | Each lane is numbered by itself, and a late envelope counts once. | `an_overtaken_envelope_counts_once` |
| A refusal of a keyed call came up to 13 ms after its deadline. 3 of 1,200. | The entry waits 20 ms past the deadline for its holder, and passed on a recorded refusal whenever it came. | It answers `outcome_unavailable`. The next request with the key gets the refusal. | The random sweep |
| A node aborted with "each run finishes once", or a host got more calls than it has cells. 2 of 6,000. | One batch of events held a call, its host's death and the replacement. The order to run was still among the node's effects, and so reached the replacement, after the node had written the call off. | A host's death drops the orders that are not handed over yet. | `replaced-host` |
| A group had no leader for 10 s, with all its nodes up. 2 of 6,000. | A rejoining replica voted only for a log as long as the best that it had heard of. That log ended in uncommitted entries, and its disk was then lost. The replica ignored the news. | A lost disk's log leaves the floor, unless that would make a quorum of lost disks. | `the_floor_does_not_wait_for_a_log_that_was_lost_since` |
| A group had no leader for over 10 s after the faults had healed. 1 of 20,000. | After six failed terms the backoff made *every* timeout 16 times as long, and the only replica with a long enough log had to wait its turn. | The backoff is one wait at the start of each term, of at most 7.5 s. | The random sweep; `slow-disks` shows that the backoff still does its job |
| A group of two refused for ever, though its disks were destroyed one after the other. 1 of 1,000 seeds with two nodes. | A rebuilt node said that it was ready one write before its disk said that it was whole. A power cut in between made it lost again, and by then the next disk had gone. | Ready waits for that write. | `disk-after-disk` |
| The code of an acknowledged deploy was gone from every disk. 1 of 3,000. | A machine that is put back in time with its witness looks whole, and only a lost disk waited for its code. It was ready before it had fetched what it had helped make durable, and then the next machine was put back. | Every restarted replica is ready only once it has applied its floor and has its code. It waits at most 10 s for code, which may be gone for good. | `machine-after-machine` |
| An entry refused a third of its calls beside idle replicas. 12 of the first 24 seeds of `spill` failed on such calls. | Any wait over 4 ms drove a holder's spared share to 100%, so a holder that refused found nobody better off. | The share is graded by the wait, and spared calls go where the entry has the fewest. | `spill`, `a_holder_that_refuses_can_spill_to_one_that_is_merely_busy` |
| Sleeping calls were refused while other replicas had cells. | An entry counted its calls against free cells that already left them out. And such calls show no wait until the last cell is gone. | Only calls since the advert count, and busy cells raise the share. | `spill`, `calls_that_an_advert_shows_are_not_counted_again` |
| Under steady load, a holder refused a few calls or kept them for over 115 ms. 5 of 200. | Its share sank until it was overloaded again, and waits are reported late. | It sinks only while waits are under 1 ms and half the cells are free. | `spill` |
| A keyed call started 2.15 s after its entry had answered. 1 of 20,000. | Its holder heard of a broken link 1.7 s late, and then still gave the orphan 500 ms to start. | An orphan starts within a lease of its dispatch, or not at all. | The random sweep |

Five more came from the first sweeps of 40,000 and 100,000 seeds:

| Symptom | Cause | Fix |
|---|---|---|
| A firing started 2.6 s after the deploy that removed its schedule. 5 of 40,000. | It had been pinned before the deploy, and then waited for a repair of its code. | A firing starts within a lease of being pinned, or is refused and tried again. |
| A schedule seemed not to run after the healing. 22 of 40,000. It looked like a check that was too strict. | It did run, but reported too little lateness. The due time was put on the monotonic clock, which cannot go back past a reboot. | Lateness is counted on the wall clock. |
| A call whose guest had run was told `key_reused`, with `executed: no`. 2 of 100,000. | Recording its outcome took longer than a retention of 1 s. By then another request had the key, and the holder judged that record as if it were a duplicate. | A call that has run accepts only its own record, and is otherwise `outcome_unavailable`. |
| A schedule never fired again after clocks jumped ahead and back. 6 of 100,000. | A slow schedule was still behind, but its place in the index had been put after the cursor, in the false future. The rewind moved only schedules that were ahead. | The rewind places every schedule anew. |
| A keyed call started 2.1 s after its entry had given it up. 1 of 100,000. | The word to abandon it overtook its dispatch, and so found nothing to abandon. | A dispatch that was overtaken is refused. |

Three came with changes of members:

| Symptom | Cause | Fix |
|---|---|---|
| A wiped node was ready without its code. 4 of 500 seeds of `churn`. | It went by the map that it had joined with, in which it held nothing. | A node is ready only once its map is as new as its peers'. |
| Members were declared dead as a partition healed. 2 of 6 seeds of `replace`. | The first to answer released the brake for the rest. | Time under the brake is not counted as silence. |
| An outpost never closed. 1 of 500. | Its node had become a replica, and leased to itself a record that its own cache kept in use. | An outpost asks only other nodes. |

Two checks were wrong for a cluster that changes. A node that is cut off may still hold a lease if it is a shard's only
replica, and a node that is writing a handover has a lease but no rows under the old group's name.

Two came with static files and the owner's key-value writes, which had been tested only on real processes:

| Symptom | Cause | Fix | Kept as |
|---|---|---|---|
| After a move, a drained node refused calls for files with `route_unavailable`. 3 of the 6 first seeds of `sites` that got that far. | It held a sublease from the shard that was gone, and looked for the missing part among that shard's replicas, of which the map has none. A sublease fetches its component at the start, but parts only when they are asked for. | A call's code is fetched from its service's present shard. | `sites` |
| A write through the control API took effect again over a later one. Found while writing the scenario. | Its key's receipt was kept for 12 s, as a guest's is. But `outcome_unavailable` comes after 10 s, and the client's retry after that. Those receipts also counted toward a service's 2,000 prunes. | Such writes have tokens of their own, which are kept for 5 minutes. With the 24 hours of other keys, an import would leave rows that no quota counts. | `stores`, and the planted `ShortOwnersReceipt` |

## Bugs that a review found first

Four were found by reading, before the simulator ran. Its faults then gained slow lanes and steadily slow
disks, and each bug got a scenario. With the fixes taken out again, of 24 seeds:

| Bug | Scenario | Seeds that fail |
|---|---|---|
| A holder's confirmation outlived its boot | `forgotten-confirm` | 10 |
| Elections never ended on slow disks | `slow-disks` | 12 |
| A lone node stood for election with unsynced entries | `stalled-disk` | 3 |
| A slow first chunk restarted a snapshot for ever | `slow-snapshot` | 22 |

The random scenario could not have found the second or the fourth: it heals before it asks for progress.

## A bug that 100,000 seeds missed

On real processes, with one replica cut off, a 412 named generation 2 and a later call ran 1. A second `DELETE` got 404 while the
service still answered. The sweeps went through that state all the time, and had two blind spots:

- **The checker shared the code's mistake.** Both took an acknowledgment to be an answer that carries a generation. The history kept
  only a rejection's code, and a 404 raised no floor, because it has no number. Now a 412, a page of history and an audit entry count as
  reads, and "no such service" rules out every generation that was acknowledged before it was asked. It first ruled out all that a
  call had run, and failed 1 seed of 300 wrongly: a follower can apply a change, and run it, before its leader's reads see it.
- **Clients lost interest after a rejection.** They called at once only after a success, and nothing made a second request meet a
  change within the 2 s in which it waits for a holder. Now reads and doomed changes follow a change, and each answer is followed by calls.

Seeds of 1,000, on three nodes, in which a checker catches the planted bug:

| Planted bug | New checker, old clients | New checker and clients |
|---|---|---|
| `EarlyRejection` | 26 | 162 |
| `EarlyAbsence`, an empty list that does not wait | 0 | 5 |

We first guessed that a random read after each delete would find the second. It did not in 1,000 seeds, so every delete is followed by a list.

## Limits of the design that it showed

- **An entry that forwards a call could not enforce the service's timeout**, because it has no route. With a
  3 s service and no timeout from the client, answers came after as much as 5 s under faults. It now
  [asks for it](hot-services.md#two-things-that-came-with-it), which helps only while some replica answers.
- **An idle entry does not know a service's home to be alive**, as quiet peers beat slowly. Its first calls go to
  whichever replica it heard last, and may wake the service there too.
- **Rejected changes take a leader's room for 10 s each.** With room for one request, a single wrong `If-Match`
  held up every change to that shard for that long. With the default bound it takes 1,600 rejections a second.
  Sharing that room like any other was not enough: a pool of one still goes whole to one tenant. In 1 of 100,000 seeds a deploy waited 10 s for
  another tenant's rejection, lost its upload to collection meanwhile, and then waited for its own. A tenant with no rejection now needs only room for its request.

## Checks that were wrong

| Check | Why it was wrong | Now |
|---|---|---|
| A new deploy is acknowledged within 10 s of the healing | One attempt may itself wait 10 s for room at the leader. | 20 s, also for calls and reads, and clients stop retrying at the healing. |
| Every node is ready within 10 s of the healing | Slow disks were not healed: a sync that had begun could take 10 s more, and a snapshot of one row per 30 ms sync took longer still. | The 10 s start when the disks are well. |
| No guest starts more than a lease after its call was given up | Twice in 25,000 seeds the word to abandon a keyed call was lost, the broken link was reported seconds late, and the holder was in touch with the entry all along. It could not know, and the client had been told `undecided`. | Only a call whose word has not arrived is excused, on a holder that has heard from its entry within a lease. Our first version stretched the bound for all calls of such a run, which a review caught. |
| Two seconds after its deploys, a cluster sends no more than an empty one | Since pairs go quiet, a cluster of ten is not idle until 30 s after its last work. 8 of 48 seeds compared a quiet cluster with a busy one. | The same bounds after 32 s. A review showed that this alone hid short-lived work, so the first sample stays too: no reads or commits, and no more traffic at 3,000 services than at 300. |
| Code that was uploaded lately is on a quorum, and on a rebuilt node | With one digest uploaded for two services, or again after its collection, it demanded copies that had rightly gone. 7 of 70,000 seeds. | Retention is timed in each shard, and a rebuilt node does not owe a second upload that came after its start. |
| Every node is ready within 10 s of the healing, again | A node that was asked to stop while frozen stopped only after the healing, and was kept down. 5 of 70,000 seeds. | Healing ends that stop too. |
| A restored cluster fetches no code | A lifted quota takes a second to spread, and the audit retried its refused call meanwhile. Four refusals make a service hot, so the entry became an outpost and fetched the code, as it should. One random seed. | Only a node's fetch of code that it was granted as an outpost is excused. Half of the restored clusters of `backup` now make every call hot, and the old check fails 18 of its 200 seeds. With code left out on one replica, both checks fail 137. |
| A firing that is reported has run, across a recovery | The history leaves out what old replicas fire once they are back. After a wipe none comes back, and the time of that stood at zero, so every earlier run was left out. That showed once the reads of spared shards were kept. 9 of 30,000 seeds. | The runs stay, and so are also held against those after the recovery. `quorum-lost` has schedules, and on ten nodes 19 of its 20 seeds failed. |
| Code that a shard names is on a quorum, during a handover | Four disks had turned the shard's rows into its heir's, 0.1 ms before any node brought that map into force. So the check believed the fifth replica, which had been cut off since before an unused upload was collected. 1 of 100,000 seeds. | Once a disk has handed over, the heirs' rows count. |
| A call keeps to its service's timeout, unless it was forwarded | Only a dispatch counted as forwarding. A large body went ahead to a holder that heard nobody, and no other replica could name the timeout. The entry answered within the client's 5 s, but not the service's 3 s. 1 of 2,000 seeds. | A body that goes ahead counts too. That is the limit of the design above. |
| No piece of a stream is read after its fence | After the last byte of a declared length, which is checked against the call's success, a slow client came to the end marker 400 ms later. Nothing is written for that. 1 of 12 seeds of `sites`. | The end after a declared length is not judged again. |
| A firing starts within a lease of its generation's end | A lone node admitted a firing, acknowledged a deploy, and was paused with its clock for 2.5 s. It could not know, and calls were excused for that already. 1 of 44,000 seeds. | That lease is counted on the holder's clock. |
| Code is on a quorum after a move | The simulated reading before a move to fewer replicas read only rows, so damaged code passed for whole. The real one reads both. 1 of 60 seeds of `sites`. | The check is the same, and the simulated reading finds damaged code. |

An independent review of the first four changes found that three checks ask less than they could:

- A forwarded call, and a keyed call to a service that does not exist, are held only to their client's timeout. The first
  check, of the service's timeout, was right: it showed the limit of the design above. `frozen-timeout` holds calls to it
  where a replica can be reached.
- The schedules' audit deploys again before it asks for progress, which would hide a timer that only a deploy re-arms.
- A leader's table of requests is checked for leaks in one seed of ten, because it takes 10 s to drain.

## Fresh seeds for 0.4.0

| Commit | Seeds | Failures |
|---|---|---|
| `ced1df6c` | 5,000 random ones, from 1,000,000 and from 1,100,000 | None |
| `ced1df6c` | 30 or 60 of each of 80 scenarios, from 5,000 | [A refused wake](bugs/move-skips-a-renewal.md), and one of the simulator's reading of disks |
| `9024362d` | Random, 2,000,000 to 2,048,000 | Three of [a loop of messages](bugs/disowning-feeds-itself.md), one of the check of firings, and [a node that was ready too soon](bugs/old-disk-is-ready-without-code.md) |
| `fcd1dd70` | Random, 3,000,000 to 3,068,000 | The four below. They were [rejections that took all room](bugs/rejections-hold-up-deploys.md), [an old lone disk](bugs/old-lone-disk.md), and [two faults of the simulator](bugs/host-thaws-within-its-machines-pause.md). |

| Seed | What it shows |
|---|---|
| 3006183 | The checker gave up its search for an order of one key's accesses, so the seed proves nothing. |
| 3032987 | On five nodes, a deploy still got `outcome_unavailable` 30 s after the faults had healed, and queues kept expiring. We did not trace it. |
| 3034626 | On one node, the duplicate of a keyed call was handed to a frozen cell host, and then answered by a replay. At the thaw 2.2 s later its guest ran for 1 ms, until it was cancelled. The seed also pauses the node's clock. We did not find out whether the node or the check is wrong. |
| 3065785 | A node that had been alone got an old disk back, and started while both others were frozen. Its log diverged. That looks like the case which [the assumptions](../docs/promises.md#assumptions) exclude, and which the faults should not make. |

## Fresh seeds for 0.5.0

Several builds ran about 15,000 random seeds from 32,000,000, 1,050 of `hidden-pause`, and 65 of each other scenario from 31,000,000. The slowest ran a quarter of that.

| Seeds | Rule | Cause | Kept as |
|---|---|---|---|
| Four of `given-up`, one of `late-peers` | `RanAbandoned` | The nodes': [a holder's deadline is later than its entry's](bugs/guest-starts-after-its-deadline.md) | A test |
| Random, 32008549 | `TimeoutIgnored` | The nodes': [a doubt that is overstated](bugs/doubt-adds-to-a-timeout.md) | Two tests |
| `activity`, 31000060 | A healthy member is silent | The nodes': [a late answer to a greeting](bugs/late-greeting-names-member-silent.md) | A test |
| Random, 32011219 and 32011303 | `WrittenAfterFence` | The check's. A cluster of one needs no second clock, so its hidden pause is no gap in a stream's lease. The other checks knew that. | `a_stream_of_a_lone_node_outlasts_a_hidden_pause` |
| Random, 32013742 | `WrongCaller` | The check's. Each piece of a stream moves its deadline, and its callee's with it. Such a callee is now held to the service's timeout and the client's. | |
| `wake-storm`, 31000017 | A slow refusal | The scenario's. One of its unknown names was a deployed service's, and that success counted as a refusal. | |
| `quorum-lost`, 31000056 | `NoProgress` | The scenario's. A survivor lost power just after it had got the root alone, and [so needs `trust-disks`](bugs/old-lone-disk.md). Its operator now gives that order. | |
| `connections`, 31000068 | `WrittenAfterFence` | The check's. A guest wrote, and a peer answered the check of the clock, just before a pause. That answer was held up for 300 ms after the thaw. The promise allows such a write, and the check did so for only 200 ms. It now goes by when the fence was asked for. | |
| `rolling-upgrade`, 31000066 | Too many compiles | The scenario's. All services lay in the pool that was upgraded last, so four holders of subleases had to compile for themselves. Those compiles no longer count while no replica has the code. | |
| `late-peers`, 31000066 | A refusal | The [cost of the first fix](bugs/guest-starts-after-its-deadline.md). The scenario now allows it after 400 ms, which is weaker. | |

Then `058b757c` ran 17,000 random seeds from 41,000,000 and 43,000,000, 1,540 of `hidden-pause`, and about 77 of each other scenario from 42,000,000.
Three later builds ran 31,000 random seeds, 440 of `hidden-pause` and about 24 of each other.

| Seeds | Rule | Cause | Kept as |
|---|---|---|---|
| `hidden-pause`, 44000100 of a later build | `NotLinearizable` | The nodes': [a read passes a late write](bugs/read-passes-a-late-write.md) | A test |
| Random, 43003084 | `RanAbandoned` | The nodes': [a call that is older than its holder's boot](bugs/guest-starts-after-its-deadline.md) | A test |
| `resize`, 42000063 | A refusal | The nodes', and open: [a removal does not wait for a body](bugs/removal-refuses-an-upload.md). The scenario's operator was meant to wait for a node's clients, but asked the core. It now asks the clients, so the scenario no longer shows this. | An expected failure |
| Random, 43002485 | `WrittenAfterFence` | The check's. A piece had passed its last check when its machine was paused, and was paused again after 0.2 ms. The promise allows that delay. The check counted the second pause toward the age of the node's check, and now counts only the time in which the node ran. | `a_check_from_before_two_pauses_lasts_only_while_the_node_has_hardly_run` |
| Random, 43002560 | `RanAbandoned` | The check's. One step gave a replay and discarded the duplicate's own run, and the node froze between those two effects. Its host then started that run, of which nothing leaves the node. That is now excused only for a replay, while the order to stop has yet to leave. | `a_run_that_is_discarded_for_a_replay_may_start_while_its_node_is_frozen` |
| Random, 43002617, and 46004320 of a later build | `StaleStanding` | The clients'. A second workload, for the loss of a quorum, deployed for a deleted tenant's name without noting that it was free again. It now only calls. | `a_second_workload_moves_nobody_in_behind_a_deletion` |
| Random, 46005985 of a later build | `WrittenAfterFence` | The check's. A lone node's pause is no gap in a stream's lease, but one that came between the order to run and the guest's start was not counted. | `a_stream_of_a_lone_node_may_start_as_a_hidden_pause_ends` |
| Random, 49000731 of a later build | `Leak` | The model's. The healing cut a pause short, but an order in a host's pipe still waited for its planned end, so the order to cancel overtook it. | `what_a_pause_has_put_off_comes_in_its_turn_if_that_pause_is_cut_short` |
| Random, 48005304 of a later build | `WrongCaller` | The check's. A stream moves the deadlines of all calls below it, and the check allowed that only for its own callee. | |
| `far-from-outposts`, 50000025 of the last sweep | A refusal | The nodes', and open. A guest must start by the end that its lease had when it got its cell, whatever renewals follow. A replica was cut from its leader, the sublease had 455 ms left, and the wake took 487 ms. The call did not run. | |
| `sites`, 50000027 of the last sweep | `quota_exceeded` | Open, and probably the scenario's. It calls on at once after it has freed the disks. The ledger's leader had measured its own room 39 ms before, and seems not yet to have heard of its peers'. The call did not run. | |
| `sites`, 50000047 of the last sweep | `quota_exceeded` | Open. It shows as 50000027 does. | |
| Random, 50044040 of the last sweep | `NoProgress` | The audit's, and open. Rows expired at nearly every tick, so the leader committed a sweep each 100 ms and its followers stayed an entry or two behind. The audit wants all at one position at one instant. Its later steps did not run for this seed. | |
| `stop-all`, 50000052 of the last sweep | The scenario's | Open. Its caller lives for 3 s, and the model's slow wake made the callee's success come 1 ms after that. | |
| `resize`, 50000066 of the last sweep | A refusal | The scenario's, and open. It excuses the refusal of a call with a key and 62 ms, but not the replay of that refusal to a repeat with 5 s. | |
| `spill`, 49000008 of a later build | A stalling holder kept 65% of its calls, where 50% may | Open. An entry learns of a stall only from those of its calls that meet one. This holder was home to few services, so each entry gave it about 2 calls a second where the scenario reckons with 8. The limit stays. | |

The last sweep's first 26,700 random seeds ran on `c204c1c8`, and the rest on `2f1ace91`, which has one more fix for reads after a leap of the clock. Before it, eight of 48,000 random seeds had failed, and one of 2,000 of `hidden-pause`.

Two rare states were reached once in 2,000 seeds, so a sweep of that size failed by chance. A sweep now owes them all from 50,000 seeds on.

## Two seeds that 0.5.0 left untraced

| Seed | Rule | Cause | Kept as |
|---|---|---|---|
| Random, 50090846 | `NotLinearizable` | The nodes': [restarted followers confirmed a read](bugs/read-passes-a-write-among-strangers.md) for a leader whose clock was behind | A scene of `hidden-pause`, and `UncheckedRead` |
| `sites`, 50000089 | `quota_exceeded` | Open, and no loss or wrong answer. It shows as 50000027 does. The ledger's leader first measured its freed disk 17 ms before a call with a key came. The answer was `undecided`, and nothing ran. | |

## Checks that were made strict again

| Check | Now |
|---|---|
| A sweep reaches every rare state | From 2,000 seeds again. In 2,000 seeds of 0.5.0, `ShutOut` and `WriteUnknown` came twice each, so a quarter of such sweeps would miss one. One seed in 100 now ends with a recovery that leaves a node out, and 23 of 24 such seeds reached the first. Some long guests lose their node's lane of logs, and 8 of 500 seeds reached the second. The rarest is now `BackupReadAgain`, in 9 of those 2,500 seeds. |
| The compiles of `rolling-upgrade` | The old limit of one compile for each component cannot hold for a sublease's holder that is upgraded before all replicas. It could only forward a hot service until they are, which would overload them. So those compiles have a limit of their own: one for each holder and component. Our first two counters were wrong: they took in a transfer that broke off, and a replica's own work on the same bytes. |
| Refusals in `late-peers` | Excused in the last 30 ms, where it was 200. [None at all cannot be had](bugs/guest-starts-after-its-deadline.md). |
| 99% of the refusals in `wake-storm` | Still 95%. It needs [a gate that can tell a surge at its holders from a full network](bugs/checkers-excused-too-much.md) without a trial. |

## The scenarios' own faults, mended

| Failure | Change |
|---|---|
| The audit wanted all replicas at one position at one instant | It compares their rows at the first position that it has seen each of them at |
| `sites` called 17 to 39 ms after something else had freed the disks | It waits the three ticks in which a node measures its disk and tells its peers. The early call is still a known issue, and has an expected failure of its own. |
| The caller of `stop-all` could end before its callee's slowest wake | It lives longer by that wake |
| `resize` excused a hurried key's refusal, but not its replay | A replay is excused only if each first request with that key was hurried, also one that got no answer |

## Fresh seeds beside sick nodes

About 1,300 random seeds from 60,000,000 ran on a very busy machine, and four failed. None ran on the code that followed.

| Seeds | Rule | Cause |
|---|---|---|
| 61000058, 61000335 | `LateAnswer` | The nodes': [a longer wait for a holder](extensions.md#what-failed), which was taken back |
| 61000619 | `LateAnswer` | The same. We first blamed a key's longer wait for its ledger, but the trace has no lookup of that key. The call waited for a holder until its own node had a lease again. |
| 61000750 | `NoProgress` | The nodes', and older: [a quiet successor never caught up](bugs/quiet-successor-stays-unready.md) |

After those fixes, 150 random seeds from 62,000,000 held. These are open:

| Seeds | Rule | Cause |
|---|---|---|
| `slow-election`, 100, the only one of 40 | `Scenario` | The election took 11 s, and leases are extended for 8 s at most. Calls got `lease_lost`, and none a wrong answer. |
| `sick-node`, 2 of 8 on three nodes and none of 8 on five | `Scenario` | Beside a throttled leader, the p99 after 3 s was 40 ms, against a bound of 15 |
| `random`, 806 of an earlier build | `StoppedByLink` | Not traced. It does not repeat in later builds. |
| `random`, 246 of an earlier build | `StoppedByLink` | The detour stood after 350 ms, but this seed's logs keep four entries, so the follower needed a snapshot. That came one row at a time and took over 2.7 s, and a renewal waits for its index. With the usual bounds, a shard would have to take over 16,384 entries or 32 MiB before the detour. |

## A wake that outlasts its lease

Seed 50000025 of `far-from-outposts` is fixed. A host knows only the end that a lease had when the call got its cell. If it finds that passed while the lease still lasts, the holder starts the call once more, with its code now loaded.
Sending each renewal to the hosts would cost a message for each waiting call. The test is `a_wake_may_outlast_what_its_lease_had_left`, which uses a route lease.

## Fresh seeds for 0.6.0

The goal of 100,000 random seeds was missed: 18,171 ran. Two hours on a shared machine gave about seven cores. Seeds began at 70,000,000, 71,000,000 and 72,000,000, and none ran twice.

| Commit | `random` | `hidden-pause` | Other scenarios |
|---|---|---|---|
| `d3b0bae6` | 13,840 | 602 | 61 of each, and 100 of `real-guests` |
| `9eb9e9fd` | 2,420 | 310 | 40 of each |
| `73ebb0dd` | 1,911 | 1,090 | None |

`traffic` took up to 94 s a seed, and ran 11 in all. No sweep ran on the commits after `73ebb0dd`. Only the 2,000 seeds from 71,000,000 were checked for reaching every rare state, and 30 of those for equal traces.

The profile is flat: allocation takes about a tenth, and no function of ours over 2%. A profile-guided build of the simulator alone, for the machine's own processor, took about 0.75 s a seed where the release took 1.15.
It gave the release's traces on the two seeds that were compared. It ran all seeds but those 2,000 and `real-guests`. Each such build cost as much CPU as 1,300 seeds.

No seed lost data or gave a wrong result. These failed:

| Seeds | Rule | Cause | Now |
|---|---|---|---|
| Random, 72005069 | `LateAnswer` | The nodes'. A duplicate that waits for a claim has 30 ms of grace, and replayed a recorded refusal in it. Only the entry withheld late refusals, and it went by the client's timeout, not the service's. | The holder withholds them too. The seed is in `seeds_that_once_failed_hold`. Our script for it never reached that window, and was dropped. |
| Random, 70004147, 71001526, 72003587 and 72003654 | `SocketsBeyondQuota` | The nodes'. A node asked about its sockets always at the same moment of a second. A leader with room for one or two requests had other work at just that moment, and refused each question. | An unanswered question shifts the next by a tick. `nodes_that_ask_a_full_leader_in_step_all_learn_of_a_lowered_quota` |
| Random, 71001046 | `NoProgress` | The simulator's bounds. A snapshot of thousands of rows came one row in each round trip, and was still moving after 10 s. | From 5 s after the faults, a piece has at least 2,000 bytes. The 10 s stay. |
| Random, 70001305 | `JobStuck` | The simulator's bounds. An entry had room for one call, which other services' jobs took at once. Jobs take turns only at the cells, and a real entry has room for far more calls than it has cells. | The audit waits while such an entry is what refuses the job, and other services' jobs start. |
| Random, 72001806 and 72005026 | `StoppedByLink` | The nodes', and [known](#fresh-seeds-beside-sick-nodes). A log of 200 bytes outran a follower before its detour, and its snapshot came row by row. | Open, with an expected failure |
| `rolling-restart`, 70000080 | A change took 1.66 s | The nodes': [an early confirmation is forgotten](bugs/early-confirmation-is-forgotten.md) | Open, with no test |
| Random, 70008310 | `NoProgress` | The nodes': [jobs keep a tenant's only cell from its ticks](bugs/jobs-keep-only-cell-from-ticks.md) | Open, with no test |

A second reader found our first two changes to the simulator too weak. Pieces of 1 MiB would have hidden a transfer of many pieces that never ends. And the wait for other services' jobs applied in a quarter of all runs, whatever had refused the job.

## A planted bug whose audit never ended

With `WriteWithoutReceipt` planted, one random seed of `43d02ea7` was still in the audit of jobs after eight minutes, and we stopped it. That audit waits for as long as it sees progress, and has no bound of its own.
We did not find the seed or the cause. No seed without a planted bug has done that. The bug is now sought in `stores`, where each of the first four seeds catches it, so nothing shows any more that random seeds do.
