# Invented tenants each got a share of a node's seats, bodies and spans

**Found by** a review. An independent tester of overload then showed that it refuses every call.

**How it showed.** 2,000 heads with no bodies, each for another invented name, had all of a real tenant's calls refused.

**Cause.** Shares go by the name in the host, and a call held its seat and its room for as long as its client withheld the body.

**Fix.** A call that waits for its body gives its seat back. All such calls together get one tenant's share of the room, whatever their names. Beyond it the stalest give way, unless their tenant holds little (`edge/call/awaited.rs`). Spans without a generation have one share.

**First try.** The edge remembered the tenants that it had seen, and asked a shard's leader about any other once the node was half full. That passed the script, and a new tester broke it in three ways within minutes. A dormant tenant's first call now needed a leader, a flood filled the queue of questions, and six real tenants' names shut the node as well as invented ones had. Whether a name exists was the wrong question. The next tester filled the room with bare heads under one name, so those now get a quarter of it.

**Cost.** A call whose body comes after its head takes a lock for each piece, and can be refused for lack of a seat once its body has come.

**Left.** A call to an invented name has a share of its own while it waits for a shard that is down, for up to 2 s. A connection's share still goes by the name.

**The pace.** Names share one pace for large bodies with keys, until a call with a key has found a service of theirs on that thread. So a flood of invented names can refuse a real tenant's first such body, but a small call with a key gets that tenant its own pace.
`invented_names_share_one_pace_for_bodies_with_keys` was an expected failure.

**Test.** `bodies_that_are_withheld_under_many_names_leave_seats_and_room_to_others`, which replaces an expected failure that took seats below the edge. Like that one, it requires a seat and room for 1 MiB. `invented_tenants_have_one_share_of_the_room_for_spans`.
