# Code that was damaged for good raised no alert

**Found by** an independent audit of the operator's tools. One flipped bit made a lone node refuse a service from then on. It was ready, and
`torpor_components_wanted` was 0.

**Cause.** The gauge was the size of the store's table of code to fetch. Code that goes missing later is found by counts, outside that table.

**Fix.** The gauge and `wanted_components` are at least what the last count found missing.

**Cost.** After a repair the gauge falls only with the next count, which is at most ten minutes away.

**Test.** `metrics::code_that_no_node_has_any_more_is_wanted_until_it_is_deployed_again`.
