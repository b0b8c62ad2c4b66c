# Calls that no route took were missing from stats and records

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** 30 calls to an unknown path showed as 0, with `partial: false`.

**Cause.** Their refusal looked like that for a service that does not exist, for which nothing is kept. The gate also took it as a sign that the tenant was invented.

**Fix.** The refusal has its generation and side. So that a canary which has lost its route still cannot pass, such refusals do not count toward `--min-calls`.

**Test.** `calls_that_no_route_takes_are_counted_for_their_side_and_prove_no_canary`.
