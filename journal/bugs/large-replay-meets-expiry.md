# A key was undecided if its large outcome expired just then

**Found by** an independent audit of the bound on replays, before that was released. With `key_retention` of 1 s and outcomes of 100 KB, about ten calls in 15 s got `outcome_unavailable` on a healthy cluster.

**Cause.** A large outcome is fetched by a second request. If it had expired in between, the call gave up, though its key was now free.

**Fix.** The call claims the key again.

**Test.** `a_key_whose_large_outcome_expires_as_it_is_asked_for_is_new` in the simulator.
