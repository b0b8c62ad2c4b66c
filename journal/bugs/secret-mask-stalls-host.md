# One print froze a cell host for 5 s

**Found by** an independent audit under stress. With a secret of 16,000 short lines, a print of 64 KiB took so long that the node killed the host, with other tenants' calls.

**Cause.** Each line was searched once for each line of each secret, in one host function.

**Fix.** The lines of the secrets are sorted once for each call that prints. One binary search at each place then finds the longest that begins there.

**Not taken.** Aho-Corasick. Nested secrets give each of its states hundreds of matches, and it does not show how much of a secret a cut line ends in.

**Test.** `mask::many_parts_cost_no_more_than_few`.
