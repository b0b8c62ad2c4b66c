# With 200 uploads at once, none succeeded

**Found by** a tester of the system's limits.

**How it showed.** 200 clients repeated uploads of 16 MiB after each refusal, and none of 2,372 succeeded. Large bodies of calls fell from 202 successes to 9.

**Cause.** A body claimed memory by doubling. So all held a part, each was refused at its last and largest step, and newcomers took what it had freed.

**Fix.**

- At the control listener, a body of a declared length has all of its room before its first byte. It waits for that in its tenant's turn, for up to 10 s, in the line in which downloads wait. A refusal at once would have had the node read and discard every repeat.
  Over HTTP/2 it does not wait, as an unread body holds up its connection.
- That would be wrong for calls: anybody can send a head that announces 16 MiB, and would so hold a tenant's share for nothing. A call's body still doubles, but takes each step only if all that it lacks would fit.
  This is the banker's rule for one resource. The body that lacks least can then always end.

**What remains.** A body of unknown length has no whole size to go by, and doubles as before.

**Cost.** A slow upload holds all of its room from its start. One that makes no headway gives way, as before.

**Tests.** `uploads_that_do_not_fit_together_take_turns` and `a_body_gets_no_part_of_a_room_that_cannot_hold_all_of_it`.

## A waiting upload then held up small requests

**Found by** a second tester, as a regression of this fix. Beside 16 slow uploads, their tenant's publishes, writes and deploys took 9 s, and were refused over HTTP/2.

**Cause.** Every body of a declared length joined its tenant's line, of which only the head is served. So two bytes waited behind 13 MiB that did not fit.

**Fix.** A body of up to 1 MiB takes its room at once if there is any, and joins the line only otherwise.

**Test.** `a_small_request_passes_its_tenants_waiting_uploads`.
