# `new Date` made a day of a text that names none

**Found by** a tester who compared JavaScript with Node.

**How it showed.** `1985-07-00` was 1 July 2000, so validators accepted it. 108 of the first 500 generated dates differed from Node.

**Cause.** QuickJS's reader of other formats than ISO's takes each number outside 1 to 31 for the year.

**Fix.** `web/date-text.ts` reads dates by Node's rules. QuickJS gets only the usual forms of ISO's format.

**Tried, and wrong guesses.** Refusing a second year would have mended that input only. Zones, offsets, two-digit years and leading words differed too.

**Cost.** Other formats are read by interpreted code, which is slower.

**Test.** `cases/patches.txt` and the generators of guests/web-cases, in `javascript_answers_as_node_does_or_throws`.
