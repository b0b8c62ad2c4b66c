# The history hid canaries

**Found by** an independent audit of the console. A canary and its rollout looked like the generation before them.

**Cause.** Only the stable revision's first digest was shown.

**Fix.** It shows what `torpor history` does.

**Cost.** None.

**Tests.** "the history shows canaries", in the browser.
