# A recovery that lost "nothing" lost code that a survivor had

**Found by** an independent audit of the operator's tools.

**How it showed.** The best survivor was still fetching code over a slow link. The recovery ended and counted no loss, but most
services were refused from then on, and the other survivor collected the last copies.

**Cause.** A salvage stopped waiting after 10 s in which the count of wanted code stood still, as that code might be another group's.
But the count moves only when a whole batch ends.

**Fix.** No time ends that wait. It ends when nothing is wanted, or once a whole pass over the wanted code has brought no new failure.

**Cost.** A recovery takes as long as the fetch. It breaks off after ten minutes, and goes on from there when it is run again.

**Test.** `a_recovery_gives_up_no_code_that_is_on_its_way`, in the simulator.
