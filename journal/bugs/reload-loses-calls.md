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

**The first attempt was undone,** and its faults were these:

- The old process checks no more, so the last call on a kept connection could hang at a node that froze after the reload. It now hands such calls to the new process, over loopback.
- A `tcp-request content` rule that reads `date` waits for that to change. So from the third second on, each connection to port 80 waited 30 s. Most tests were over by then, and we blamed TCP mode. The age now goes through a variable.

**A regression of the second,** found by its tester: that last call got 503 if its client had used `::1`, which HAProxy matches as an IPv4 address, or an address behind NAT. It now falls back to loopback.

**Open.** A body that fills HAProxy's buffer ends the wait of 250 ms, so in the first milliseconds it can still go to a frozen node: 10 of 7,376 calls, with a reload every 1.3 s. Version 2.6 has no other way to hold a connection back.

**Tests.** `after_a_reload_each_kept_connection_has_a_last_call_answered_by_a_node_that_is_up`, `the_process_that_a_reload_starts_sends_no_call_to_a_frozen_node`, `a_process_that_is_no_longer_new_holds_no_call_back`,
`a_process_that_has_found_no_node_ready_says_so`, and `known_issue_a_large_request_waits_for_no_first_check`, which is expected to fail.
