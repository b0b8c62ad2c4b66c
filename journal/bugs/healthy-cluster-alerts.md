# A healthy cluster of over 17 nodes showed silent members and lost quorums

**Found by** an independent audit of the operator's tools. With 19 idle nodes, the condition of `TorporLinkDown` held on 16 for good.

**Cause.** Beyond 17 members, a pair that shares no group and has no work may not beat. `GET /v1/cluster` greets such members first.
`/metrics` did not, and counted them as silent.

**Fix.** `/metrics` greets them too, and still needs no seat. Counting only the peers that a node beats with was rejected: the rules take
the least of all nodes' readings, which would then be zero during a real outage.

**Cost.** In such a cluster a reading takes 400 ms, and makes the node beat with every member for half a second.

**Test.** `metrics::a_large_idle_cluster_shows_no_member_as_silent`.
