# A refusal hid that a rollback may have been made

**Found by** an independent audit of the console. After a lost answer, a second attempt that was refused said that nothing had
changed.

**Cause.** Each attempt was explained by itself.

**Fix.** The dialog remembers the doubt.

**Cost.** None.

**Tests.** "a refusal does not end the doubt about an earlier attempt", in the browser.
