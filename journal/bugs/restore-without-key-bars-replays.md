# A restore without the key put signed-in clients' outcomes out of reach

**Found by** an independent audit of the operator's tools. No service had a secret, so the restore asked for no key. A repeat with
`Authorization` then got `key_reused`.

**Cause.** The hash of a call's credentials is keyed by the key of secrets, but the restore looked only for secrets.

**Fix.** It wants `--key` or `--key-is-lost` if any record has such a hash. The manifest holds a check value of the key, so a wrong one is
refused even where there is no secret to try it on.

**Cost.** Some restores that needed no flag now need one.

**Test.** `backup::a_restore_suspends_tokens_and_wants_the_key_that_outcomes_need`.
