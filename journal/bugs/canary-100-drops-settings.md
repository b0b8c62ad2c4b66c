# A bare deploy with `--canary 100` dropped the canary's settings

**Found by** an independent audit of the clients. The last step of a loop over 10, 50 and 100 put the old variables back.

**Cause.** The canary's settings were taken only for 1 to 99.

**Fix.** They are taken for any `--canary`, as the documents say.

**Cost.** None.

**Test.** `bare_component::a_bare_component_keeps_the_settings_of_the_revision_that_it_replaces`.
