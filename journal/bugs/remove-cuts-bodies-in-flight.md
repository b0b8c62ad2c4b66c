# A removal cut calls whose bodies were on their way

**Found by** an independent audit of the core, which tried the fix in [slow-response-is-lease-lost](slow-response-is-lease-lost.md).

**How it showed.** A request and a response of 6 MB were on a narrow link to and from a member. `node remove` exited 0 after a second, and both calls got `lease_lost`. A SIGTERM lost neither.

**Cause.** A leaving member counted only the calls in its own tables. A result in its outbox, and a request that it has not read whole, are in none.

**Fix.** Once it has no call of its own, it asks each linked peer for a farewell, as a stop does. A peer gives it when it knows that the member holds no group, and waits for no result from there.

**Wrong guess.** We first called this unfixable, as the holder cannot know whether a response has arrived. Its entry knows.

**Cost.** One round trip and up to a tick for each removal of a live member.

**Test.** `a_removal_waits_for_a_slow_response` in the simulator.
