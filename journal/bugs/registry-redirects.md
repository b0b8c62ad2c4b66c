# Pulls failed on relative redirects, and on other spellings of a challenge

**Found by** an independent audit of the clients. `Location: ../x` and `//host/x`, `Realm=`, and an empty `token` beside `access_token` all
broke a pull.

**Cause.** The command resolved locations by itself, and compared too strictly.

**Fix.** The `url` crate resolves them. Names in a challenge are read in any case, and an empty token counts as none.

**Cost.** None.

**Test.** `registry::relative_redirects_and_other_spellings_of_a_challenge_are_followed`.
