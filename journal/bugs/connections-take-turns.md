# A tenant with many connections delayed others on its thread

**Found by** the measurements of [clients' memory](../client-memory.md), and tried again on a node with one core.

| Beside | Another tenant's small call, at most | Its call of 1 MiB, at most |
|---|---|---|
| Nothing | 8 ms | 17 ms |
| 4,000 heads that never end | 169 ms | 127 ms |
| 1,500 connections with one call each | 18 ms | 162 ms |
| 1,500 that pipeline 16 calls each | 1.3 s, and three of four were refused | 3.6 s |

Each is one run of 3.5 s on a busy machine. In another, 30,000 calls a second over HTTP/2 went to such a node, which shared its cores with the load tool. It refused 95%, after up to 655 ms and 461 ms at p99. No answer missed its deadline of 1 s.

**Cause.** A call thread serves its ready connections in turn, and learns a request's tenant only by reading it. Refusing takes time too. So a pass grows with the flood, and everybody waits for one pass, or for one with each part of a large body.

**Fix.** While a thread serves several tenants, each begins only a few HTTP/1 requests in a pass, and its others wait in a fair queue for up to 40 ms (`server/src/edge/turns.rs`).
Their connections send nothing meanwhile, so passes stay short. They wait after their head is read, so their arrival is dated as before.

An HTTP/2 connection can send without end, so there it is the read that waits, in the turn of the tenant that the connection last served.

**Left.** A connection that mixes tenants, as a balancer's does, has its turn of 32 requests.

**Tests.** `tenants_take_turns_at_a_thread_however_many_connections_they_have` and `tenants_take_turns_at_a_thread_over_http2_too`.
