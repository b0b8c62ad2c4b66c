# A switch left members apart, or on the wrong release

**Found by** independent testers of upkeep, with copies of the program that have another stamp.

**Cause.** An order says "this program replaces that one", and each node acted on it once, whoever had told it and whatever its machine had become since.

| How it showed | Fix |
|---|---|
| A founder with an empty folder knew no member to ask, and never followed. | A member whose inquiry finds an earlier order tells the latest, signed, on a connection of its own. So an inquiry stays as 0.4.0 reads it. |
| A member that a recovery had shut out switched the recovered cluster. | One function takes every signed order, and drops that of a member which a notice lists as absent. |
| A switch passed over a `dead` member that had no next program, and said that all run it. | A switch to the next program needs every member that is not being removed. Going back and confirming go on without one that is not active, and name it. |
| After two switches with no install between them, a restart ran the oldest release. | The check fails if the installed program is neither the running one nor the next. A program with an earlier protocol than the order's gives way too. |
| A node that got its program late did nothing until the next order. | It watches its file and its two programs, and looks again. |
| After all four steps, installing the old release and restarting ran the new one. | A node notes when the new program has been installed. From then on, an installed program that can serve beside the others stands. |

A sixth, a replaced program file, had been fixed before.

**A regression,** found by the fix's tester: after going back by hand, putting the next program in place switched that node alone. A node now looks again only while it has no links to a majority. A restart still gives way.

**Not taken.** Ending the switch by a further order, once all have installed it: in a large cluster no node hears all others.
Comparing the two files' times: a machine that joins gets them in any order. Requiring a dead member for `--back`: the new release may be why it is down.

**Cost.** A drained or invited member that is down now holds up a switch. Between a switch and its step 4, a node looks at three files once a second.

**Limit.** A node that starts 0.4.0 has that release's faults until it has given way.

**Tests.** `rolling/switch/members.rs` with real processes, and `an_order_counts_only_from_a_member_that_is_not_shut_out`.
