# A firing that had answered was recorded as failed when its later work timed out

**Found by** an independent audit of the core. With 15 ms between nodes, a guest answered 200 and then slept into its `timeout`. Three ticks of four were recorded as `deadline_exceeded`.

**Cause.** The holder kept a firing's response until its guest ended, which was at the deadline. The leader gave up 20 ms later, before the success had come. A holder that died
or lost its lease during that work took the response with it too. [The earlier fix](firing-fails-after-its-response.md) covered only what the holder could still pass on.

**Fix.** The holder tells the leader of the response at once. The leader keeps it if it comes within the holder's route lease, and records it whatever ends the firing. The next tick waits for that end, as before.

**Passed over.** A longer wait at the leader, which would have left the other two ways.

**Left.** A leader that itself dies during that work leaves the tick as `lease_lost`, since nothing is recorded before the end.

**Cost.** One small message for each firing that goes on after its response.

**Tests.** Those in the simulator's `clocks/tests/responses.rs`. `a_firing_that_has_responded_is_lost_if_its_leader_dies` holds the stated limit.
