# A removal refuses a call whose body is still coming

**Found by** the seed 42000063 of `resize`. It showed on real processes too.

**How it showed.** A drained node got no more calls, and was removed. One client was still sending a large body, and got `route_unavailable` when that had come. The call had not run.

**Cause.** A removal waits for the calls that the core has. One whose service wants its body whole is the edge's alone until then.

**Fix.** Once the core has no earlier call, it asks its driver in each tick for the oldest body that is still coming. It stays open while that began before then, and for 30 s at most, so a slow client cannot hold a removal up.

**Test.** `a_removal_waits_for_a_call_whose_body_is_still_coming`, in the simulator, was an expected failure.
