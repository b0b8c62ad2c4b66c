# The gate closed too late on a flood, and wrongly on a step in delay

**Found by** a review of tests that had been loosened, and by reading.

| Fault | Cause | Fix |
|---|---|---|
| In the first two seconds of a flood, the p99 of successes was 410 to 460 ms | The transit alone cannot tell a flood from a burst or a longer way until it is far beyond both | The gate also counts its calls. Any queue after a *surge* starts a trial. |
| A gate that had just closed refused all tenants until its next tick | It had no counts from which to work out shares | It counts during the trial, in which calls wait and none is refused |
| A step of 150 ms that met a burst closed it | The step counted toward the 120 ms that a burst may have, and a transit that stood still counted as a standing queue | Only what lies beyond the step counts, and the gate closes only in a round in which the transit rises |
| Calls that ran for over 250 ms never steered it | Clocks may differ by 3% in rate, so their transits were dropped | A round with no exact transit goes by the least that its transits can have been |
| On a far network, a new node took the distance for a queue | The base began at zero | It begins at the first round's transit |

A trial lasts one tick. It admits a call for each result, so the queue stops growing whatever the verdict. After a surge the gate closes only if the transit
went on rising and calls piled up. So clients that wait for their answers do not close it that way, however slow the machine is.

**What failed.** The first version still closed in one seed of twelve, where the step came as a long burst ended. So without a surge, the transit must now rise four times
after the queue has begun to stand. With the trial alone, the p99 was 210 to 235 ms, no better than in the middle of the flood. Draining a queue in 250 ms in place of 500 brought
both to between 145 and 205 ms, for 1% fewer successes. It also cut the busiest machines so far down that two seeds in 36 still refused calls
a second after the flood. So the rate now grows four times as fast once no queue has shown for 200 ms. All figures are simulated, on 20 nodes. Nothing here ran on real machines, where the gate
has [behaved differently](../gate.md#real-machines-disagreed) before.

**Cost.** A forwarded call can wait up to 120 ms at its entry when a queue appears, and is refused there if its deadline is nearer.

**Tests.** `traffic` holds the p99 of both phases of its flood to 220 ms, and has its step after the floods again, where the old gate failed one seed in six. In `gate.rs`:
`a_gate_that_closes_refuses_no_call_of_a_modest_tenant`, `a_way_that_becomes_longer_during_a_burst_refuses_nothing`,
`a_way_that_becomes_longer_as_a_burst_ends_refuses_nothing` and `calls_that_were_long_at_their_holders_show_a_queue_too`.
