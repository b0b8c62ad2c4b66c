# A firing's body was sent to its leader, and its success recorded as a failure

**Found by** an independent audit. A schedule's guest answered 200 with 4 MB, well within its 2 s. Its holder had a link of 10 Mbit/s, and all four ticks were recorded as `deadline_exceeded`.

**Cause.** Only the leader dropped the headers and the body, once they had arrived. The holder left them out only of its early word that a guest had responded.

**Fix.** The holder drops them as it takes the response from its cell host. So it does not keep them while the guest goes on, either.

**Cost.** None.

**Tests.** `a_firing_sends_its_leader_no_body` and `a_firing_that_goes_on_sends_its_leader_no_body`, in the simulator.
