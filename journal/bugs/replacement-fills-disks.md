# Replacing dead nodes filled healthy disks, whose nodes then stayed unready

**Found by** an independent audit of the store.

**How it showed.** After two of seven nearly full nodes died, the others used up their reserves as learners. Two failed `/readyz` for good,
and the moves never ended.

**Cause.** Neither the planner nor a learner looked at room. And a node that could not store code counted as stuck, although only a
learner wanted that code.

**Fix.** What only learners want has no part in readiness. A learner fetches nothing while its disk is short, its move is given up, and its
copy is collected. Nobody knows a shard's size beforehand, so the root tries again, but rests a node [for a while](rest-stalls-placement.md) once moves have
filled it three times.

**Cost.** A shard that fits nowhere keeps its dead replica, and has one copy fewer until there is room.

**A remainder.** Such a learner was still unready for a tick or two, until repair had read whose code was wanted. A full disk now makes a node unready only
once it knows that the code is for its own groups.

**Test.** The second half of `moves_beside_full_disks_come_to_an_end_and_learners_stay_ready` in the simulator.
