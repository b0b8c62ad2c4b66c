# A pruned generation took the whole page

**Found by** an independent audit of the console. An address that named it showed only an error.

**Cause.** One failed read failed the history too.

**Fix.** Only that generation's card says that it is gone.

**Cost.** None.

**Tests.** "a pruned generation leaves the rest of the page", in the browser.
