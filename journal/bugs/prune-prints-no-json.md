# `prune --json` printed nothing

**Found by** an independent audit of the clients: stdout was empty after an action that cannot be undone.

**Cause.** The verb printed its result as progress.

**Fix.** It prints a result, with `tenant`, `service` and `keep`. No other verb lacked one. It cost nothing.

**Test.** `late_orders::a_request_that_comes_again_after_its_command_does_nothing`.
