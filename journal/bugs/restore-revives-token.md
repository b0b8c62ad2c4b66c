# A restore made a revoked token good again

**Found by** an independent audit of the operator's tools. The documents admitted it, and the command listed the tokens.

**Cause.** A recovery suspended tokens, and a restore did not.

**Fix.** A restore suspends them too, unless it is given `--keep-tokens`.

**Cost.** After a restore, tenants' tokens work only once they are reinstated.

**Test.** `backup::a_restore_suspends_tokens_and_wants_the_key_that_outcomes_need`.
