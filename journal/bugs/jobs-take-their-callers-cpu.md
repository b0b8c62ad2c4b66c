# A backlog of jobs that compute has its service's callers refused

**Found by** the release's record. On a node of one core, with 200 jobs of about half a second of CPU each, 172 of 180 small calls to the same service got `overloaded`.
With a `timeout` of 10 s, 57 of the jobs also lost their first attempt to it. That machine was busy with other work. In the simulator, 20 of 20 calls are refused.

**Cause.** Jobs yield cells to callers, but not CPU. A cell host starts a call only while its service has room among the calls that compute: eight at most, and fewer if they would miss their deadlines (`Rivals::leave_room`).
The scheduler does not know an attempt from a call. So attempts take all of that room, and further ones wait in the service's line, in front of callers.

**Open.** Neither of these has been built:

| Option | Cost |
|---|---|
| The host refuses an attempt at once if its service has half of that room | Each refusal is a claim that the log must take back. And a host that refuses looks idle, so a backlog may stay on one core. |
| A lane for attempts, behind that of new calls | One more lane in each service, and attempts that wait in a queue |

**Test.** `a_backlog_that_computes_leaves_cpu_to_its_services_callers` in the simulator is expected to fail.
