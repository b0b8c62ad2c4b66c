# A reload of HAProxy lost calls

**Found by** an independent tester, with Debian 12's HAProxy 2.6.

| How it showed | Cause | Fix |
|---|---|---|
| Clients 20 ms away lost 26 to 29 calls in three reloads. | The old process closed idle connections at once, while requests were on their way. | `option idle-close-on-response` |
| 18 of 120 calls hung at a node that had been frozen for 10 s. | A new process takes every server for up, until its first check fails. | A node's first good check sets a variable. In its first 3 s a process uses only such nodes, and it checks all at once. |

**Not taken.** HAProxy's state file must be written before each reload, which `systemctl reload haproxy` does not do. Version 2.6 cannot start a server as down.
`on-marked-down shutdown-sessions` would cut the calls of a node that is stopping.

**A wrong guess.** That a backend can hold a request back. A whole HTTP request ends the wait, so the earliest connections are passed on as TCP.

**Cost.** A call that comes before any node has answered the new process waits 250 ms. If none has answered by then, it goes to any node that has not failed.
The old process stays for up to 60 s more. Each node's check now has a backend of its own.

**A regression,** found by the fix's tester: while no node had ever been ready, port 80 closed connections in place of a 503. It now does so only in the first 3 s.

**Open,** by the same tester:

- The old process checks no more. So the last call on each kept connection can hang at a node that froze after the reload. The fix stays, as the old bug lost calls in every reload. To try: pass those calls to the new process.
- A body that fills HAProxy's buffer ends the wait of 250 ms, so in the first milliseconds it can still go to a frozen node. No test can hit that moment reliably.

**Tests.** The three named `the_process_that_a_reload_…`, of which one is expected to fail, and `a_process_that_has_found_no_node_ready_says_so`.

**Undone.** The fix and its tests are taken out again. With it the old process checked no nodes, the script for a frozen node failed on the last build, and two tests of the balancer failed in CI.
Probably connections that come before the first check stay in TCP mode. `9424774d` and `2f621ff5` have the attempt.
