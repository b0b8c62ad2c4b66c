# JavaScript's own errors showed the start of a secret

**Found by** a tester of the walls between tenants.

**How it showed.** `Buffer.alloc(secret)` in top-level code put the secret's first 25 characters into the error of a deploy.

**Cause.** The node hides a secret where it is whole, or where the node itself has cut it. Node's library cuts a quoted value at 25, 128, 509 or 1,021 characters, QuickJS cuts a name at 63 and a message at 255, and `JSON.parse` quoted the first word.

**Fix.** Each of those now leaves a value out if it does not fit. `JSON.parse` gives the position.

**What we passed over.** Hiding any start of a secret that stands before three dots. QuickJS marks no cut, and an app may also send such an error to its client, where no mask is.

**Cost.** Some errors say less than Node's. A package that cuts a secret itself is not covered.

**Test.** `an_error_quotes_a_value_whole_or_not_at_all` in `torpor-js`.
