# An entry that heard no replica overran a short `timeout` by 2 s

**Found by** an independent audit that tried the known issues.

**How it showed.** With a timeout of 100 ms and all replicas paused, a call was answered after 2 s. The promise allows 700 ms more than the timeout.

**Cause.** The entry learned the timeout anew for each call, and had nobody to ask.

**Fix.** Each result carries the service's timeout, and the entry keeps the short ones in a table of fixed size. When the holder is silent and no replica answers, it gives
the call up 500 ms after that timeout. It says `lease_lost`, because a deploy may have raised the timeout since. The first idea was to hold each call to the remembered value, which
would have brought back [another generation's timeout](new-timeout-ends-older-call.md).

For 4 s after a deploy had lowered the timeout, replicas answered only with the longer one, and a frozen holder overran the new one as far. They now also say
which timeout they had since the call came, and the entry gives a silent holder up 500 ms after that. Clocks differ in rate, so a call of the first few milliseconds
after the deploy still waits as an older one does. Rounding the other way, as at first, could have failed an older one.

An entry that has never had a result of the service, and hears no replica, still takes 2 s. It cannot know the timeout without a copy of the catalog, and giving
every such call up sooner would fail those of services with long timeouts in each short pause.

**Cost.** A few bytes in each result, and a lookup for each forwarded call.

**Test.** The second and third parts of the scenario `changed-timeout`. What is left is shown by
`a_short_timeout_holds_at_an_entry_that_has_had_no_result_and_hears_no_replica`, which is expected to fail.
