# A flood for an unknown host name held up all new connections

**Found by** an independent tester of overload.

**How it showed.** Beside 60,000 such calls a second, another tenant's calls on new connections took up to 3.4 s.

**Cause.** Each such call waits for a check of the clock, so another thread wakes it. Tokio gives those tasks one turn in 31, and new connections queue among them.

**Fix.** They get every second turn. Streams, static files and handshakes are woken in the same way.

**Test.** `tasks_that_other_threads_wake_get_as_many_turns_as_a_threads_own`.
