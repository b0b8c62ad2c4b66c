# A new domain waited two hours behind orders that had ended

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** A tenant added 300 domains and uploaded their certificates. Its next order was due in 110 minutes.

**Cause.** Each order took a turn when it joined the line.

**Fix.** Only an order that starts fills the bucket. Others look again when it next has room, and renewals go first.

**Rejected.** Giving a turn back. Orders that were in line would still wait, and several could get one turn.

**Cost.** Each waiting order is dated again once a minute.

**Test.** `orders_that_never_began_hold_no_later_one_back`.

**A tester of the fix** found that waiting orders then went by their names, so failing ones starved a good one. Each now comes due a millisecond after the last, and renewals are not preferred: `orders_keep_their_places_in_line_whatever_their_names`.
