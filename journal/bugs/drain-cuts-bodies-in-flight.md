# A drain ended while a response was on its way

**Found by** an independent audit of members, which tried the fix in [remove-cuts-bodies-in-flight](remove-cuts-bodies-in-flight.md).

**How it showed.** `node drain` exited 0 while a large response was still leaving the member. Switching the member off then ended that call as `lease_lost`.

**Cause.** That fix left drains out, on the wrong guess that a drained node is always stopped by a signal, which waits.

**Fix.** A drain waits for its peers' farewells too. A later stop or removal asks for new ones.

**Cost.** One round trip and up to a tick for each drain.

**Test.** `a_slow_response_outlasts_a_move_of_its_shard` in the simulator now switches the member off once it is drained.
