# Replays timed out behind claims that waited for room

**Found by** an independent audit of [the fix for light tenants' keys](light-tenants-keys-refused.md), before it was released. Beside 125 long calls with keys on small disks, 18 of 30 replays got `outcome_unavailable`.

**Cause.** A claim waited while any promise of room had begun or ended within a second. Each replay made and ended one too, so the line passed one claim a second.

**Fix.** A claim waits only if a few running calls take all of its tenant's room, and for a bounded time.

**Cost.** In that state a replay takes up to 300 ms longer.

**Test.** `replays_go_through_while_long_calls_take_all_the_room` in the simulator.
