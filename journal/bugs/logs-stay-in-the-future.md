# Log lines stayed dated in the future

**Found by** an independent audit of clocks. After a node's clock was a day ahead for 3 s, all its later lines carried that time
and pushed newer lines off the last page.

**Cause.** A node's stamps never went back, because readers sorted all lines by time and had to keep each node's order.

**Fix.** A line gets the true reading, and a reader merges the nodes' lists by their ends.

**Cost.** None.

**Tests.** `a_clock_that_was_ahead_dates_no_later_line_and_hides_none`.
