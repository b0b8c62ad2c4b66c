# Jobs ended as done or dead without their work

**Found by** testers and by a review of the code, all in plain use.

| Case | What happened | Now |
|---|---|---|
| A canary without `[jobs]` | It got its share of the messages at `fetch`, and its 200 ended them | An attempt draws only among revisions that can take it |
| A rollback to code with no handler `queue` | The same, for all messages | Only a 204 ends a message. Any other success makes it `dead`, where it is kept. |
| Static files at `/`, and a component below | Each message was accepted, and died with 405 | The send is refused. A job that is kept already waits for a component. |
| Django's `SECURE_SSL_REDIRECT` | Each job was `done` with 301 | Attempts and firings come over `https`, and a redirect other than 303 makes a job `dead` |
| Django's `ALLOWED_HOSTS` | Each job died with 400, as its host was `self.jobs.torpor.internal` | It gets the service's host name, also if it was stored earlier |
| Work after the response met a limit, or its host died | The job was `done` | The attempt fails. A message stays done, as its 204 is an acknowledgment. |
| A job with one attempt was dispatched to a node that had just died | It was `dead`, and had never run | Another node is first offered the attempt. One that it never took does not count. |

**Cause.** An attempt was a request with a header. The holder drew a canary first, and only then asked the stable revision whether it takes jobs. And any status below 400 passed for work.
[A call has a kind](../call-kinds.md) now.

**What we chose.** A component holds its engine, so an older build still gives a message to `fetch`. The node cannot tell that engine from other code, so the rule of the 204 holds for every language.
We did not have such a message tried again: a handler in Python that answers 200 would then do its work ten times.

**Cost.** A handler at `/.queues/` that is not JavaScript's must answer 204. A guest that never ends after its response now fails its attempts. An attempt that runs on another node than its shard's leader takes one more round trip.

**Left.** An older build whose `fetch` answers 204 to every path still swallows messages. An attempt that its leader had claimed when it died counts, although it may not have started.
No record can tell: whatever says that a guest may start is written before it does.

**Tests.** `binding::tests`, `jobs::verdicts` among the end-to-end tests, `a_job_whose_work_after_its_response_is_cut_runs_again` and `a_job_does_not_lose_its_only_attempt_to_a_node_that_had_died`.
The simulator's guests now answer 200 without working unless their revision takes jobs. The rule `JobDoneUnhandled` holds in every seed, and catches the planted bug `AttemptOnAnySide`.
