# A long stall ends unrun keys as `lease_lost`

**Found by** an independent tester of the fix for slow claims. After a disk stall of 13 s, keys that never ran said `executed: maybe`. Before that fix they were refused with `executed: no`.

**Cause, by reading.** The holder offers the withdrawal of its claim for only 4 s (`call/keyed.rs`).

**Open.** Nothing has been tried, and it has no test yet.
