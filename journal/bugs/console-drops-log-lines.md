# The console dropped log lines with no sign

**Found by** an independent tester of the console. Of a burst of 2,000 lines, 500 never appeared. Matches of a filter vanished,
and clearing it stopped the following.

**Cause.** After a full page it skipped to the latest lines. It dropped the oldest lines whether or not they matched, and judged
the scroll position after a filter had changed it.

**Fix.** It reads every page, keeps 4,000 lines, drops hidden ones first, and says when any are left out.

**Cost.** None.

**Tests.** "a log is followed through bursts and filters", in the browser.
