# A rollback removed a secret that it had not named

**Found by** an independent tester of the console. Bringing back old secrets also removed a later one.

**Cause.** The dialog listed only the old ones.

**Fix.** Ticking the box names those that would go.

**Cost.** None.

**Tests.** "old secrets name those that they would remove", in the browser.
