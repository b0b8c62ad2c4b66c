# `logs -n` and `top` left things out with no word

**Found by** a tester who worked at the limits of one node's memory.

**How it showed.** With long lines on one node, `torpor logs -n 1000` had holes in the middle, and older lines of other nodes in their place. Beside 4,000 tenants, `torpor top TENANT` showed nothing for the one that had used most.

**Cause.** A node's excerpt ends at 1 MiB, but only forward reads said so. A ranking asked whether counts were whole only for its candidates, and a tenant whose counts were dropped is none.

**Fix.** The last lines begin where every node's are whole, the page has `more`, and the command and the console say so. The first round of a ranking is partial if anybody's counts from its span were dropped.

**Beside it.** `list`, `status` and the console showed a held service as healthy. They now mark it, for which the list's items gain `held`, at one more read each. `tenant token` first read the tenant, to say that it had made one. That was taken out again: it was only a warning, and a test of the command's exit codes caught the further request.

**Left.** The counts that go first are still those of the tenants that were called longest ago, whatever they used.

**Tests.** `the_last_entries_say_if_their_weight_has_cut_them_short`, `no_earlier_lines_take_the_place_of_those_that_a_node_has_left_out` and `a_ranking_that_may_lack_a_dropped_tenant_says_so`.
