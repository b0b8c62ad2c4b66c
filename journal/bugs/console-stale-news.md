# News of a rollback outlived its generation

**Found by** an independent audit of the console. "Generation 8 now takes the calls" stayed after a later deploy or delete.

**Cause.** Only the next dialog cleared it.

**Fix.** It goes when a later generation is seen.

**Cost.** None.

**Tests.** "news of a rollback goes with its generation", in the browser.
