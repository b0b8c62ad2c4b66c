# A planted bug was caught in one seed of hundreds, and the search had been made longer

**Found by** an independent reader of the tests' history. The search for each planted bug had gone from 1,000 seeds to 2,000, and several bugs had moved from
random faults to scenarios of their own. `CollectWhileBehind` was first caught at seed 646, so any change could have pushed it beyond the search.

**Cause.** `slow-collector` slowed a disk 500 µs after an upload began. Since transfers of code take time, the code had seldom come by then.

**Fix.** The scenario also slows the disk just as the code has come, which caught the bug in each of six seeds. The search has 1,000 seeds again.
Five bugs that have their own scenarios must be caught by random faults too.

`EarlyAbsence` had been caught at seed 22 by luck, and after an unrelated change in none of 1,000. `forgotten-confirm` now ends by deleting a tenant's only service
beside a slow replica, listing the tenant and calling that replica. That caught it in each of six seeds.

`LeaseFromReceipt` was left to random faults. `leader-in-minority` now cuts a follower off after its grants have come late. `stale-survivor` compared only the codes of
outcomes, so `UncommittedOutcomes` could replace one success with another unseen. It now compares their runs. Every seventh seed catches each of the two: those with `trust_clock`, where no check of the clock comes first.

The recall of calls on a broken link hid `Impatient`, which now skips that too.

`paused-holder` stopped catching `CachedNow` at about the same time. On the earlier code, each of its catches (18 of 30 seeds) was `TimeoutIgnored`, and none a rule of leases: a side effect that the fixes of that hour removed.
Hosts and edges check each fence again by their own clock, so a stale time in the core shows only where the core has the last word, which is the success of a guest that goes on. The scenario had no such guests.
With them, 3 of 12 seeds on ten nodes catch it, as `ReleasedWithoutLease`. Random faults catch it too, as a late answer.

**Left.** Three that moved are too rare for that. In 300 seeds, `random` caught `HastyVerdict` twice, `churn` caught `NoParentWait` three times, and `collection` never caught `CollectWhileBehind`.

**Test.** `every_planted_bug_is_caught`.
