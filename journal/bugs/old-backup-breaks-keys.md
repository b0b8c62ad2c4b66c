# A backup of 0.3.0 was restored without a word of what it lacks

**Found by** an independent audit of the operator's tools. Keys that were under way during that backup wrote twice, or replayed a success
without its write.

**Cause.** Backups of format 1 do not note those keys, and were read like later ones.

**Fix.** The backup cannot be mended: a key that it lacks has left no trace, and nothing tells a hollow success from a sound one. So a
restore refuses it and names the risk, unless it is given `--keys-may-repeat`.

**Cost.** That flag.

**Tests.** `backup::a_restore_suspends_tokens_and_wants_the_key_that_outcomes_need`. `the_key_and_the_write_of_an_earlier_release_name_each_other` is expected to fail.
