# One failing chore stopped all upkeep of the stored logs

**Found by** a tester who filled a node's disk, and made it read-only.

**How it showed.**
- Once an expired file could not be removed, no new line of any tenant showed, and no gap either.
- A node that came back to a full disk after five hours never shrank its logs. One that came back sooner freed nothing for 5 s times its number of segments.
- On a full disk a service's log was emptied after every 4 MiB, newest lines included.

**Cause.** A step was a chain of `else if`, and began at its top again after an error. So a removal or a seal that kept failing hid all that came below it, and an error of one log paused both.
The last find had another cause: a cut dropped all of an account's entries in a table. That suits one old segment of many, but not the open table.

**Fix.** A chore that fails is set aside until the others have nothing left to do, and only then is its error told. A full open table that cannot be sealed is always halved.
Expired and damaged segments leave memory at once, and their files are removed when that is possible. An eviction passes over a segment that it cannot read or rewrite. A cut counts what it drops, from the oldest entry on.

**Rejected.** Trying every chore in each step: a seal that fails has compressed 4 MiB first, and an eviction has thousands of steps.

**Cost.** None in format. On a read-only disk that is over its bound, the eviction is tried again every 5 s, at up to a quarter of a core.

**Tests.** `crates/logs/src/tests/room.rs`, and `a_log_that_cannot_be_written_does_not_keep_the_other_from_shrinking`. The seeded test of all faults now has read-only files too.
