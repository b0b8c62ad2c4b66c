# Work after a late success is still cut now and then

**Found by** an independent tester of [the fix for bursts of outcomes](keyed-burst-loses-results.md). Behind outcomes of 900 KB on 30 Mbit/s, 1 to 7% of the successes with keys lost their work after the response. The service's log says so.

**Open.** The cause is not traced, and no test shows it yet.
