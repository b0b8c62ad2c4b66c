# A recovery that was confirmed as losing nothing turned lossy

**Found by** an independent audit of the operator's tools.

**How it showed.** A survivor restarted in the middle of a recovery whose plan lost nothing. The command repeated its request and
succeeded. Tokens were then suspended, and keys that had been told `success` answered `lease_lost`.

**Cause.** A sealed group always counts as one that may lose something, and the plan's code left that mark out.

**Fix.** The code covers it. So the repeat is refused, as is a plan whose survivor has rebooted since it was shown.

**What we gave up.** Keeping the second attempt lossless. The first may have handed the group over on a node that is silent by
then, and the others cannot tell.

**Cost.** The operator must look at the plan again.

**Test.** `the_code_of_a_plan_that_loses_nothing_confirms_none_that_may`.
