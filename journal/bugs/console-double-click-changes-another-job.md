# A double click in the console erased another job

**Found by** a tester who used the console in Chromium.

**How it showed.** The first click on Delete or Retry put a notice above the table, so the second hit another row. The confirmation named only an ID that the table did not show.

**Cause.** Buttons in a table whose rows move acted at once.

**Fix.** They only open a dialog, which shows the job's request, has Cancel, and ignores clicks for its first 600 ms, as that of a rollback does. The table shows the end of each ID.

**Beside it.** A rollback's dialog keyed routes by their prefix alone, and knew a fixed list of settings. It now keeps files and code apart, and shows any field that it has no form for.
A search tells of gaps, and finds lines that came while Follow was off. Jobs stay in view when a generation has no `[jobs]`.

**Tests.** In `crates/server/console/tests/hosting.test.js`.
