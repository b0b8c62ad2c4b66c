# Invented tenants each got a share of a node's seats, bodies and spans

**Found by** a review. An independent tester of overload then showed that it refuses every call.

**How it showed.** 2,000 heads with no bodies, each for another invented name, had all of a real tenant's calls refused.

**Cause.** Shares go by the name in the host, and a small body was awaited before anything found out that the name does not exist.

**Fix.** The edge remembers the tenants for which it has seen a generation, in a fixed table with no lock (`edge/call/known.rs`). For any other it asks the cluster, once half of the seats or of the room is taken, or a body is 50 ms late. Those questions share one bound. Spans without a generation have one share.

**Not taken.** One share for all unknown names at all times would hold every dormant tenant too, and one tenant's first burst of long calls would shut those out.

**Left.** The pace of large keyed bodies and a connection's turn to read still go by the name. They hold nothing.

**Cost.** One hash for each call. On a crowded node, a tenant's first call waits for a round trip to its shard's leader.

**Test.** `invented_tenants_that_withhold_their_bodies_hold_nothing`, `invented_tenants_have_one_share_of_the_room_for_spans`. The first replaces an expected failure that took seats below the edge.
