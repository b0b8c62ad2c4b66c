# A second clock

## The problem

Every lease was judged by its holder's `CLOCK_BOOTTIME`. A hypervisor can pause a machine together with that clock. Such a node
woke up believing in its leases, served generations that had been replaced, and let calls act that their entries had given up.
Even a remote fence did not help: the holder added what it thought was left of its lease to a fresh stamp of the receiver's.

## The design

| Part | What it does | Bugs planted against it |
|---|---|---|
| The leap | Each envelope says what its receiver's clock must have reached. A node that is behind moves its clock forward before it reads the messages, which ends its leases and deadlines. | `NoLeap` |
| Its allowance | A bound falls short by the drift allowance and the way. So a leap adds a sixteenth of the bound's age, and the usual lag. | `LeapToBound` |
| Waits are postponed | A leap may thus go too far. Each wait for *another* node's lease stays on the machine's clock. | `LeapEndsWaits` |
| The check | Once a peer has echoed a stamp, the clock has missed no pause before it. What no other node judges waits for that: a local result, an outbound request, a command to the node's own leader. | `UncheckedResult`, `UncheckedRequest`, `UncheckedCommand`, `StaleRouteShows` |
| Strangers | A peer that restarted or was quiet cannot show an earlier pause. It checks nothing until another peer has, or until all leases here have ended. | `TrustStranger`, `RenewUnwatched` |
| Reads after a leap | A paused leader may take a write whose call has failed. Reads that waited through the leap go behind it in the log. | `ReadPastLeap` |

A forwarded call needs no question, as its dispatch carries the entry's bound. For a local call the question leaves when the route is pinned, beside
the wake and the run. One question is open at a time, and all that arrives meanwhile shares the next. If the answer takes
twice the usual time, and at least 2 ms, the next pool mate is asked.

## Two rules

Later features each added a lease, and several got no second clock. So there are two rules, and a list to hold a new lease against.

1. **What rests on a lease counts only once another machine has borne that lease out.** Either its receiver checks a fence, or it waits for a check of the clock that was asked after it came.
   Only the core judges a lease. A driver compares a `MachineTime` that the core gave it, and treats all that it keeps itself as a hint.
2. **Nothing leaves for a guest unless a fence is checked at the socket,** and that fence was asked for after the guest wrote it. A guest is stopped when one of its leases has ended for good.

| Lease or cache | What rests on it | Its second clock |
|---|---|---|
| Route lease, sublease, and the routes cached under them | A result, a 404, a suspension, a stream's piece, a file | The entry's, by a fence. A check if the entry is the holder or a stranger. |
| The same | A [claim](bugs/claim-on-stale-route.md), an outcome, a write | The leader's, by a fence. A check if the node leads. |
| The same | A [replay](bugs/paused-node-replays-for-suspended-tenant.md) | As for a result |
| A ledger's lease, at its replicas | A replay from the node's own rows | A check, before the lease is judged |
| Call lease, deadline, a key's or a tick's claim | A write, or a callee without a key | The leader's or the callee's holder's, by a fence |
| The same | A lookup, a connection, [bytes](bugs/bytes-leave-after-failure.md), a callee with a key | A check after the guest asked, and then a fence of 100 ms |
| Name lease | A [call to a domain](bugs/paused-node-keeps-old-domain.md) | A check after the call came. Any doubt ends all of them. |
| The edge's copies of name leases | Whose room a call takes, and whose record it gets | None: they are hints. The core judges the call again, and a doubt ends them and hides such records. |
| Opened certificates | A handshake | That of the name lease, by asking the core. The operator's [spares](bugs/election-shows-former-certificate.md) have none. |
| Token lease, and a change's expiry | A change | The leader's, by the RPC's expiry. A check if the node leads. |
| None | A [read with a token](bugs/paused-node-reads-for-revoked-token.md) | The token's shard is asked again after the read |
| The fences of the writes in its log | A [leader's read](bugs/read-passes-a-write-among-strangers.md) | A round of heartbeats that began after it came, and a check up to that round |
| Quota grant | A 429 for a call | A check. With a key, the ledger's leader's, by a fence of 100 ms. |
| An arrival time | A deadline | [The leaps](bugs/leap-misdates-calls.md) since then |
| The claim of an ACME order | A step of that order | The shard's, when it applies the step |
| Services' last timeouts, the gate's windows, idle connections | Only speed | None is needed |

## Options

Only the chosen one was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Trust the clock, and say so | What `14d1862` did. It remains as `trust_clock`. |
| Forward every call | It costs the same two messages, but they carry the bodies and no two calls share them. |
| Ask before the guest starts | No stale guest would start, but each call would wait out the round trip. A guest that only computes does no harm, so the question runs beside it. |
| Ask after the result is made | The round trip is never hidden, and a pause can still come after the answer. Only a call that has run for over 100 ms needs a second check. |
| One time for the cluster, with a known error, as in FaRMv2 (Shamis and others, arXiv 2006.14346) | See below |
| A bound for each pair, in the envelopes that flow anyway | Chosen |

With one time, each node follows a clock master, and a lease ends at an instant that any node can judge. Any peer could then vouch for any other, so
strangers would need no rule, and a quiet pair's first dispatch no greeting. That is its gain. But it saves no question: a paused node's own
reading of the cluster's time is as stale as its clock, so a local result still needs word from another machine. It adds a master with a
failover, on which all leases would depend, while today a shard goes on without the root. And it has to survive a pause of the master's
own clock, which is this problem again. It is worth weighing again only if greetings between quiet pairs come to dominate.

## What a local call pays

Three nodes and the load tool shared four cores of a busy AMD EPYC virtual machine, on loopback, built without LTO. Each cell has three runs of 8 s, taken in turns.
[The record of that build](earlier-figures.md#the-second-clock) has the commands.

| Calls a second | `trust_clock` | p50, ms | p99, ms | CPU a call, µs | Segments a call |
|---|---|---|---|---|---|
| 200 | Off | 1.86, 1.85, 1.98 | 7.0, 7.1, 8.1 | 1,944, 1,932, 2,017 | 11.2, 11.6, 11.7 |
| 200 | On | 1.71, 1.47, 1.69 | 7.7, 6.6, 6.8 | 1,707, 1,519, 1,592 | 6.9, 6.9, 6.9 |
| 4,000 | Off | 2.64, 2.33, 4.22 | 19, 18, refused | 472, 437, 474 | 6.3, 6.5, 6.0 |
| 4,000 | On | 2.42, 1.89, 2.70 | 27, 14, 36 | 405, 358, 377 | 3.6, 3.5, 3.5 |

So the check adds about a fifth to the CPU of a trivial call, and about 0.3 ms to its median at the low rate. A segment counts when it is sent and when it is received,
so a call causes 2.3 more at the low rate and 1.4 at the high one. Few calls share a question yet, as a node gets only about one in each round trip.
One run refused 2% of its calls. Between runs with equal settings the median varied by up to two times, so the latencies at the high rate show little.

## The nearest peer

Only a peer in another zone used to count, in case a zone's machines were paused together. So with zones 30 ms apart, every plain call took 32 ms in place of 0.8.
The promise only ever assumed that two *machines* do not stop together. Now any peer on another machine counts, which is one with another zone or another host in its address.

A node asks the peer whose bound arrives least behind, counting that peer's own delay too. Another zone must be nearer by 6 ms, which is that estimate's noise. A sick peer, or one behind a broken link, comes last. A pool of five in three zones leaves one node alone in its zone, so a neighbour there will do. Its answers must not count as [free checks](#riding-on-other-envelopes), or the node would wait for one before each question.
Whoever answered first is asked again, which would keep a far peer for good after one hiccup of the near one. So a witness that is sick, or over 6 ms away, is chosen anew in each tick. Choosing anew always went by the estimates' noise, and gave up witnesses that had proved quick.

In the simulator, with all peers but one 30 ms away, the p90 of local calls is under 5 ms, also a second after another peer has become the near one. It was not measured between real zones.
Two virtual machines on one host can be paused together, and Torpor cannot see that they share it.

Four tests with one seed each failed while the witness was chosen anew in each tick. With the final rule and 30 seeds they fail too, so the witness was not the cause. None showed a wrong answer.

| Test | Seeds that fail | What happens |
|---|---|---|
| `a_move_on_slow_disks_leaves_no_key_undecided` | 17 | With syncs of 400 ms, keys are `undecided` after 6 to 10 s. The audit passes. |
| `a_body_passes_those_of_a_tenant_that_fills_its_link` | 16 | The body takes 1.5 to 2.2 s. In the one trace that we read, its head, its pieces and its result each waited 0.6 s at the narrow link. |
| `calls_that_run_together_stop_at_the_quota` | 1 | Seven outcomes of 200,000 bytes and their rows pass the test's limit by 2,376 bytes. The manual allows more. |
| `a_tenant_with_no_quota_runs_any_number_of_slow_writers` | 1 | One call of 100 waits 190 ms at its simulated host, and succeeds |

## Riding on other envelopes

A check needs an envelope that leaves after the call came, and an answer to it. So it can ride on other traffic only by waiting for some. `cf8b2664` waits up to 1 ms for a dispatch or an RPC to any
peer in another zone, and calls that arrive meanwhile share the question. In `envelopes` on 30 nodes, a node's envelopes for checks fell from 237 to 119 a second, and from 392 to 196 with a hot service.

That is 7 to 12% of all its envelopes, for up to 1 ms more on every local call, and a lone client saves nothing. The next commit removes it. It was not measured on real processes.
Waiting only while a node is short of CPU was not tried.

A later rule is kept, for clusters of over 40 members. There few calls are local, and the result of any forwarded call checks the clock for nothing. While such results come often, a question
waits for one: two round trips, and six more or 8 ms if that is less (`peers/free_checks.rs`). So a node behind a balancer that follows the map never waits.
[A quiet network](quiet-network.md#figures) has the envelopes that it saves. The price is a local call's wait for the next dispatch and its result, which was not measured.

- It first applied to every cluster. `late-peers` then failed, as its calm phase had become cheaper and its late one had not.
- A node that asks nothing never learns that round trips are short again. The results now bound that estimate.

## On real processes

A preloaded library (`crates/cell/examples/slipping_clock.rs`) hid pauses of 50 ms to 15 s from one node at a time. In three pauses of four, that node also heard no peer
until up to 2.5 s after it went on. Clients made 120 calls a second, with and without keys, writes, outbound requests and callees, beside
deploys, reads, revocations and a schedule. They looked for old generations, acts after a failure, second outcomes, changes under a revoked token, and leaps of nodes that were never paused.

| Nodes | Pauses | Successes | Violations |
|---|---|---|---|
| 1 | 3 | 2,218 | 0 |
| 2 | 6 | 3,301 | 0 |
| 3 | 5 | 3,843 | 0 |
| 10 | 5 | 5,303 | 0 |
| 3, with `trust_clock` | 6 | 3,816 | 68 |

Then one node took 100 calls a second while a mate was frozen, killed or deaf to it.

| Cluster | Its local calls |
|---|---|
| Three zones | The p90 stayed under 30 ms, as it was with no fault on that busy machine. Two of 2,200 calls were lost after 1.8 s, as a call is that spills to a node which has just frozen. |
| Two zones, and the only mate in the other one fails | None was lost. Some waited for 240 to 490 ms, until the node's own zone counted, which it now does at once. [Its own machine does not](bugs/paused-machine-checks-its-own-clock.md). |
| Two nodes | Those of the first 250 ms end as `lease_lost`, and later ones are refused. Before, the node served until its lease ran out. |

## What was wrong at first

- **Any envelope from another zone kept the node's own zone from counting,** also from a member that is never asked. Beside a drained node of another zone,
  the p90 of local calls was 217 ms instead of 9. A mate that had gone deaf had the same effect. Now only a pool mate's new echo does that.
- **Simulated guests stopped writing at their true deadline,** although their machine's clock had stood still. So none that was paused in mid-call ever tried a late write.
- **Two planted bugs were not caught in minutes of seeds.** A forwarded call's lease is shortened by the same drift allowance by which a bound falls short,
  so a leap with no allowance rarely shows in a history. The rule `WrongLeap` now measures the leap itself. And a steady lag does not make a leap go too far, as was
  guessed: only a lag that has just ended does.
- **A refusal that came too late named its generation.** Refusals wait for no check, and the entry turns a late one into a failure. One fresh seed in 40 found that.
- **The first measurement showed no cost at all,** because its script had not switched `trust_clock` on. The equal counts of segments gave that away.

## What is left

- A pause after the last check delays a local result, or lets a request out that was asked for before. No protocol can prevent that.
- A guest can start on an old route until its node hears a peer. Only its log lines and its usage show that.
- A pause that is shorter than the way to a peer, plus a twentieth of the time since that last heard the node, passes for drift.
- A leap from an envelope that had waited fell short by 24 to 47 ms of 1.8 s, in 3 seeds of 40: the node's next stamp passed its peers' bounds, and the rest went unnoticed.
  It now gets its allowance once more when a peer has taken up the new reading, and none of 40 seeds falls short. An envelope that has waited for far longer could still do so.
- A quiet peer's old bound can move a node that was once paused a further 100 ms ahead, long afterwards.
- A refusal can still name an old generation. Nothing of it ran.
- Each envelope that waited out a pause can cause a leap of its own, and each leap is logged: 80 for six pauses in one run.
