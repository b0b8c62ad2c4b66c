# A second Escape hid the answer to a rollback

**Found by** an independent audit of the clients. The dialog closed as if cancelled, and the rollback was then made with no news, and no warning of a missing secret.

**Cause.** Chromium lets a page prevent only one `cancel` in a row.

**Fix.** A dialog that is closed while its request is under way opens again.

**Cost.** None.

**Test.** "Escape hides no answer, however often" in the console's `truth.test.js`.
