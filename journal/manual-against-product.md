# The manual against the product

A reading of 0.4.0's manual found 94 places where a promise had grown weaker, fell short of the project's aims, or contradicted another page. This is the verdict on each for 0.5.0.
It comes from reading the pages, the tests and [the bugs' files](bugs/). Subjects with one cause share a row.

- **Fixed:** the caveat is gone, and the promise holds again.
- **Open:** it is one of the README's [known issues](../README.md#known-issues), and no page gives it as behaviour.
- **Limit:** no design could lift it. Its page states it.
- **Trade:** it could be lifted, and was chosen for a gain. Its page states it.
- **Page:** the product was right, and the page is corrected.

| Subject | Verdict |
|---|---|
| Ready without its code, and the steps for replacing a disk | [Fixed](bugs/old-disk-is-ready-without-code.md) |
| An old disk of a lone replica | [Fixed](bugs/old-lone-disk.md). A limit if it knew no other member. |
| Revived tenants after a recovery; what a name's next owner inherits | [Fixed](ownership.md), and [later](bugs/former-owner-gets-next-ones-data.md) for deletions in 0.4.0's format and for deploys while all shards that know are silent. |
| A callee that writes twice, or hides behind `executed: no`, after a recovery | [Fixed](bugs/short-keyed-callee-writes-again.md), [both](bugs/refusal-hides-callees-write.md) |
| Invented tenants' shares of seats, bodies and spans | [Fixed](bugs/invented-names-at-the-edge.md). Open for connections and the pace of bodies. |
| Silent and trickling uploads against other tenants | [Fixed](bugs/silent-upload-blocks-deploys.md), [both](bugs/flood-cuts-steady-downloads.md) |
| SIGTERM in a switch, and the exit code | [Fixed](bugs/sigterm-after-switch-drops-calls.md). The page now excepts a node that does not listen yet. |
| `--` in a tenant's name; a former owner's TXT record; a token's expiry by one clock | Fixed: [name](bugs/tenant-shadows-short-address.md), [record](bugs/former-owner-takes-domain-back.md), [expiry](bugs/slow-clock-revives-token.md) |
| Nodes' public addresses, and internal names, open to guests | [Fixed](bugs/listeners-open-at-public-addresses.md) |
| JavaScript's `increment` and deep JSON; a build's silent clock and random numbers | [Fixed](bugs/js-deep-json-traps.md), and [the build warns](bugs/build-keeps-false-time.md). One seed for each snapshot is a limit. |
| A whole body's trailers | [Fixed](bugs/whole-body-loses-trailers.md) for streaming services. Others send none, and their log says so. |
| A canary that hangs and passes | [Fixed](bugs/hanging-canary-passes.md) |
| A socket's last bytes | [Fixed](bugs/last-writes-to-a-socket-are-lost.md), with a line in the log for a cut. The 5 s are a trade. |
| `response_too_large` for want of room | Fixed before, and the page was stale |
| Open bugs that were reworded as behaviour | Each is fixed, or a known issue again |
| An order that a proxy holds for a day | [Fixed](bugs/late-prune-and-quota.md) with `Torpor-Sent`. A limit without it. |
| The soft quota on storage | [Fixed](bugs/concurrent-writes-pass-the-quota.md) for writes, idle shards and lifted quotas. [Open](bugs/keyed-calls-pass-the-quota.md) for slow calls with keys. Some slack is a limit. |
| Late answers in a flood, and seconds with no success | [Fixed](bugs/flood-starves-some-connections.md) on one node. [Open](bugs/late-on-shared-cores.md) on five, 40 and 400. A limit beyond the rate of reading. |
| Failing seeds, and whether a sweep holds | [The simulator's page](../docs/simulator.md#what-a-sweep-shows) has the latest sweep |
| `lease_lost` from a full send queue; a response that waits for room | [Open](bugs/response-finds-no-room.md) |
| Other tenants' memory refuses or ends a call | [Fixed](bugs/other-tenants-end-a-running-call.md) for calls that start large. Open for those that grow or resume. |
| A light tenant's keys on filled disks | [Open](bugs/light-tenants-keys-refused.md) |
| A copy that is recovered to read it | [Open](bugs/read-copy-shuts-cluster-out.md) |
| Disks that sync in over 100 ms | [Open](bugs/slow-election-ends-calls.md), and no longer a requirement |
| Timeouts and idle TLS connections in a switch | [Open](bugs/switch-overruns-timeouts.md). The moment of the `exec` is a limit. |
| Small writes against a rebuild; lost code against a move | [Open](bugs/snapshot-outrun-by-log.md), [both](bugs/lost-code-blocks-moves.md) |
| A forwarded call overruns its `timeout` | [Open](bugs/timeout-overrun-with-no-replica-heard.md) with no replica heard. The 700 ms, and a key's 50 ms, are trades. |
| The faults of componentize-js | Limit, as no host can see them. The page lists all again. |
| What a recovery cannot know; the odds of losing a shard | Limit. The 100 ms that a survivor can lack are a trade. |
| A pause after the last check; a call at a frozen node; the date of an unread call | Limit. The refusal of a fresh call that cannot be dated is also listed as [open](bugs/unread-call-has-a-wrong-date.md). |
| A tick that is lost with its claimer; missed ticks that fire later; all clocks wrong | Limit |
| `undecided` as a fourth outcome, and more of it in a flood | Limit in a partition, and a trade in an overload |
| An old token on a node that is put back; a client with only `ca.pem` | Limit, without certificates that expire |
| Usage in a power cut, and logs in a restart | Trade |
| Longer waits after a stall; waits until the deadline for a repair; tentative runs and their claims | Trade |
| A cluster of two; a reboot beside a dead node; shutting silent members out; notices in the clear | Trade |
| Damaged cold functions; large code that holds its data once; wide cells | Trade |
| Delayed refusals, refusing threads and fixed paces; fewer asks and pings beyond 40 members | Trade |
| Long calls in a switch; a rate's first share; files' unchecked digests; backups without `--keep` | Trade |
| Services that are open to clients; a guest that escapes WebAssembly; an upload's speed; what the simulator only models | Trade |
| Refused firings and calls that are handed on | Sound: nothing ran, and both are counted |
| No `ssl` in Python; no rotation of the key of secrets | Missing features, among the README's limits. The steps after a theft now say so. |
| Wake storms, 300,000 calls a second, and the time to return to normal | [Missed targets](targets.md), with the worse runs in [Earlier figures](earlier-figures.md#the-manual-before-060) |
| The README's late answers, a dormant service's memory, and the run on 400 machines | Page: it gives the worse figure first |
| Damaged code in mid-call; a rolling restart beside long streams; the table of waits | Page |
| An outcome that "never changes"; a deletion that "cannot be undone"; a secret that "only its guest sees"; "what it lacks throws" | Page |

## What 0.5.0 itself narrowed

| Subject | Verdict |
|---|---|
| A drain waits for a third zone; 1.1 s for room to store; a window of 2 KiB; a restore's wait for clocks; 2,000 keyed renewals of domains a day | [Costs of fixes](cost-of-fixes.md) |
| A pack with a second link is never freed | Limit: the other name needs the same blocks |
| The two WASIs after a failed read | [Open](bugs/wasis-differ-on-broken-bodies.md) |
