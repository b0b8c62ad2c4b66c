# Callees' answers took a node past its memory

**Found by** an independent audit of the clients, as a sibling of [repeats of one key](replays-fill-memory.md).

**How it showed.** On a node of 512 MiB, 40 guests each made 16 calls with a key whose answer had 1 MB. While their cell host was paused for 1.5 s, the node and its children held 672 MiB.

**Cause.** An answer counted toward its caller's memory only once it was in the host. The queue to a host was bounded only by its length.

**Fix.** On its way there, it takes the room that a client's response would, and counts toward refusing its tenant's new calls. If there is none, the caller gets the error that it would for an outbound answer, and a line in its log.

**What failed.** With only that, a ledger's replays outran a healthy host, and 7 of about 400 were lost. So a tenant's large outcomes are not fetched while its answers pile up, and replays wait.

**Not chosen.** The same wait for calls without a key: a peer's answers could be held back only by leaving its link unread, for all tenants.

**Cost.** While a host lags, answers beyond the tenant's room are lost, where they took any amount of memory. An answer of over 2 KiB takes two more locks, twice.

**Tests.** `floods::callees_answers_count_until_their_callers_host_takes_them`, `a_paused_tenant_waits_and_no_other`, and `responses::tests::callees_answers_that_a_host_has_not_taken_have_a_bound`.
The loss of answers has an expected failure: `known_issue_callees_answer_with_more_than_there_is_room_for_while_a_host_is_stalled`.
