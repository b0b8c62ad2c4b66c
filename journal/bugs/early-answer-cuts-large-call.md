# A large request was ended before its timeout

**Found by** an independent audit of [the fix for slow bodies](slow-body-overruns-timeout.md), which brought it out. A request that came while its entry was paused for 260 ms got `deadline_exceeded` that much
too soon. One that took 6 s to its holder, and started on a generation with a `timeout` of 30 s, was ended at the 7 s of the generation before.

**Cause.** The entry asked while the body was on its way, so it was told the service's timeout of that moment, and not the call's. That lacked the time for which the call lay unread.
A holder corrected such an answer only for 4 s after a deploy.

**Fix.** The entry adds the unread time to any answer that is not about the call itself. A holder says the timeout of each forwarded call that is over 2 s old when it gets its generation.

**Left.** A call whose body has not arrived by the end of the earlier timeout ends then. It has no generation yet.

**Cost.** One small message for each such call. With a frozen holder, a call that lay unread ends later by that time, as it does with a live one.

**Tests.** `a_large_request_that_lay_unread_has_all_of_its_timeout` and `a_large_request_has_the_timeout_that_was_deployed_while_it_was_on_its_way`, in the simulator.
