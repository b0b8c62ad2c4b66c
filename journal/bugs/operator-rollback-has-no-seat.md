# The operator could not roll back while tenants held every seat

**Found by** an independent audit of the commands. Five tenants held about 1,000 control requests open. `cluster status` worked, but the
operator's `status` and `rollback` of a service got `overloaded`.

**Cause.** The [reserved seats](bad-tokens-lock-out-operator.md) went by whom a request was about, and not by who sent it.

**Fix.** An operator's request that finds no seat in the tenant's share takes one of the operator's.

**Cost.** None.

**Test.** `no_number_of_tenants_takes_the_operators_last_seats` in the server.
