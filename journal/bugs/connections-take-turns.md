# A tenant with many connections delays others on its thread (open)

**Found by** the measurements of [clients' memory](../client-memory.md), and tried again on a node with one core.

| Beside | Another tenant's small call, at most | Its call of 1 MiB, at most |
|---|---|---|
| Nothing | 8 ms | 17 ms |
| 4,000 heads that never end | 169 ms | 127 ms |
| 1,500 connections with one call each | 18 ms | 162 ms |
| 1,500 that pipeline 16 calls each | 1.3 s, and three of four were refused | 3.6 s |

Each is one run of 3.5 s on a busy machine. In another, 30,000 calls a second over HTTP/2 went to such a node, which shared its cores with the load tool. It refused 95%, after up to 655 ms and 461 ms at p99. No answer missed its deadline of 1 s.

**Cause.** A call thread serves its ready connections in turn, and learns a request's tenant only by reading it. Refusing takes time too. So a pass grows with the flood, and everybody waits for one pass, or for one with each part of a large body.

**Not changed.** Turns by tenant would take a scheduler of our own in place of Tokio's. The promised waits [begin when a head is read](../../docs/promises.md#3-explicit-overload), and deadlines count from its arrival.

**Test.** `tenants_take_turns_at_a_thread_however_many_connections_they_have` is an expected failure.
