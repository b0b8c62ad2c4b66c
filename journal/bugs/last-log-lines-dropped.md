# A guest's last lines were dropped while other guests' host calls filled a channel

**Found by** a developer, in reading the code.

**How it showed.** Only in the test below: with 256 host calls queued in a cell host, a guest that ended left no line in its log, and no notice.

**Cause.** Output shared that channel, and could not wait for it. After a turn the lines stayed for the next, but a call's end has no next.

**Fix.** Output goes into a list that the host's loop empties after each batch of turns. A call's limit on its output bounds it.

**Cost.** None.

**Test.** `line::tests::a_guests_last_lines_are_sent_however_many_host_calls_wait`.
