# After a change of leader, one tenant's long firings stopped the shard's other ticks

**Found by** an independent audit of the core. Syncs took 200 ms, and a node joined while one tenant had 480 long firings. While those ended, another tenant's schedules
fired nothing for 18 s, and 33 ticks were missed.

**Cause.** A leader has one entry at a time that either ends inherited claims or makes new ones, and ending came first. It was due whenever the set of renewed claims had changed,
which each firing's end does. So with one end for each commit, nothing was claimed. Before [leases outlasted a handover](slow-syncs-move-cuts-calls.md), those firings were lost at once.

**Fix.** The two take turns.

**Cost.** While inherited firings end, a tick can wait for one more commit. So can each batch of claims that are recorded as lost.

**Test.** `ticks_go_on_while_inherited_firings_end_one_after_another`, in the simulator's `scenarios/clocks/inherited.rs`.
