# Writes took room that their own shard had reserved

- **Found by** the simulator: `writes_without_keys_leave_room_alone_that_was_just_reserved` passed its bound, with ten writes of 500 kB beside nine reserved outcomes of 1 MB and a quota of 10 MB.
- **Cause.** A leader judged a write without a key only by the reservations of which holders had told the tenant's leader. That sum lags: it showed six to eight of the nine. The leader had made three of them itself, and did not look at those.
- **The older miss of 3,909 bytes** has the same cause: eight writes went through while the sum showed seven or eight of nine. With the fix, all twelve cases of the test have no excess.
- **Fix.** It goes by the larger of its part of that sum and its own reservations, less one as before.
- **Wrong guess.** Counting the writes in the log against a new claim changed nothing.
- **Cost.** Near the quota, a write in a shard with more than its part of the reservations waits for them sooner, and is refused if they last. No format changes.
- **Test.** The one above, which fails without the fix.
