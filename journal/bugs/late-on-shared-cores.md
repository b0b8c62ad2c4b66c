# Overloaded nodes that share cores answer calls with keys late

**Found by** the first runs of `scenario overload` on 40 nodes. On 16 cores and at three times their capacity, 3 to 20% of the calls with keys were late, in each of twelve runs. Without keys none was. 0.4.0 answers as many late.

**Cause.** Traced only in part. In three runs `--busy-machine` excused every late answer, so the threads of each entry had waited that long for a processor. Sixteen nodes on the same cores answered none late. Half of the refusals take over 500 ms, and a key's then has to be recorded. So many calls end just at their deadline, where any wait makes them late. We suspect that the door stays open, as no node refuses 1,000 calls a second.

**Open.** No fix was tried. The door could begin with a share of refusals, and not with their rate.

Five nodes on five cores answered 1.3% late in one of six runs, at about 100,000 trivial calls a second for each core. That is not traced. One node of 0.4.0 answered 11,000 to 29,000 calls late in each run at ten times its capacity, and now answers none late.

**Test.** None, as it depends on the machine's speed. [Earlier figures](../earlier-figures.md#overload-before-060) has the command.
