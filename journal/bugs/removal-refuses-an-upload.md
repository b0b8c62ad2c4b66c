# A removal refuses a call whose body is still coming

**Found by** the seed 42000063 of `resize`. It was not tried on real processes.

**How it showed.** A drained node got no more calls, and was removed. One client was still sending a large body, and got `route_unavailable` when that had come. The call had not run.

**Cause.** A removal waits for the calls that the core has. One whose service wants its body whole is the edge's alone until then.

**Open.** The edge would have to tell the core of the bodies that it reads, and a slow client could then hold a removal up for as long as it may upload. No fix was tried.

**Test.** `known_issue_a_removal_refuses_a_call_whose_body_is_still_coming` is expected to fail.
