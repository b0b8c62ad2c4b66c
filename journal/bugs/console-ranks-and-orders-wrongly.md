# The console left out the tenant with most failures, and its log's filter repeated lines

**Found by** trying the console in a browser.

**The lists.** The nodes ranked by failures, and the page showed failures plus refusals and kept five rows. A tenant with 2,553 refusals came after five with one failure each. The page could not sort again, as the nodes had already cut the list. So the nodes now rank by the sum.

**The log.** The page appended lines as they came, and then took them to be in order of time. A node that was silent sends its old lines late. Those pushed newer ones out, and a search took the first row's time for the start of all that it had.
Rows are now merged by time, and each node's keep their order. A search no longer reasons about time: it drops each found line that equals one on the page, and a line that comes later takes the place of its found copy.
A boundary for each node was the other way. It fails for a node of which the page has no line, whose lines may be cut or yet to come.

**Tests.** The last three in `crates/server/console/tests/unknowns.test.js`.
