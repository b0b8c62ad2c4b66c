# The console dropped log lines with no sign

**Found by** an independent audit of the console. Of a burst of 2,000 lines, 500 never appeared. Matches of a filter vanished,
and clearing it stopped the following.

**Cause.** After a full page it skipped to the latest lines. It dropped the oldest lines whether or not they matched, and judged
the scroll position after a filter had changed it.

**Fix.** It reads every page, keeps the latest 4,000 lines and as many earlier matches, and says when any are left out.

**A wrong first fix** kept 4,000 in all, and dropped hidden ones first. With 4,000 matches, every new line that did not match was lost, and clearing the filter showed a log with holes.

**Cost.** None.

**Tests.** "a log is followed through bursts and filters" and "a filter costs none of the latest lines", in the browser.
