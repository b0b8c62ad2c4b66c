# A starved cluster lost 1.7% of a large tick with one node

**Found by** the checks of 0.6.0. Five nodes had 30,000 services with one tick, and one node was killed. 476 and 547 ticks never took effect, where the bar is 300.

**The trace.** We told the losses apart by their causes, with five nodes on four cores and busy loops beside them.

| Build | Busy loops on each core | Lost with their leader | Lost on a holder |
|---|---|---|---|
| 0.6.0 | None; 3; 6 | 95; 74; 88 | 43; 76; 20 |
| 0.6.0 | 10 | 160 | 227 |
| A test build with the fix | 10, twice | 22; 64 | 18; 51 |

Each figure is one run, on a machine that was busy with builds too. We did not measure the two parts of the fix apart.

**Cause.** A window bounds how fast firings start, but each leaves it after 25 ms unless earlier ones have shown that calls are slow. Only calls that end show that.
So every leader went on dispatching to a node that had stalled, and each of those firings might have run. A guest's wait for its own write also counted as its own time, and not as a sign of slow nodes.

**Fix.** A firing for another node is first *offered* to it, and dispatched only once that has answered. One that was never dispatched is a refusal, and goes to the next replica.
A firing's stay in the window also follows the time of the leader's last claim, which is known before any call has ended, and may be up to 1 s.

**Wrong guesses.** We expected any busy machine to show it, but it took ten busy loops on each core. And we did not bound the firings under way by a number: guests that merely sleep would then hold up a whole shard.

**Cost.** One round trip and two small messages for each firing that runs on another node than its shard's leader.

**Tests.** The scenario `large-tick` now freezes a holder. That lost 174 and 256 of 1,024 ticks, where 32 may be. `calls_keep_their_places_for_longer_once_a_claim_was_slow` has the window.

**The first fix made another tenant miss ticks.** `no_tick_is_missed_beside_a_tenant_that_has_its_share_of_the_cells` missed 210, and had not been run with that fix.
The stay was four times the sum of overhead and claim, and one call's overhead could count for up to 1 s. But a few calls wait long for a cell beside a tenant that has its share of them, whose refusals also shrink the window to two places. Long stays then let few firings start.
Now the stay follows the larger of the two, and overhead gives at most 250 ms, as in 0.6.0. Only slow commits make it longer, so with quick commits the window is that of 0.6.0.
We first suspected a bound on the firings under way, but there is none. Dropping the sum alone, or the higher limit alone, also passed, so that test has little margin. The table above was not measured again.
