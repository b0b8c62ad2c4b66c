# After a leap, calls that waited for a file's repair failed in place of being refused

**Found by** a reviewer, and shown on real nodes by a tester: 10 of 10 calls got `deadline_exceeded`.

**Cause.** The core's clock and the machine's had one type. A list of effects converted their times and ended in `_ => {}`, and the order to serve files came later than that list.

**Fix.** Each time in an event or an effect is a `MachineTime`, which the core gets by converting. The list is gone, and the old line does not compile. That is its only test in the project.

Not taken: a type of its own for the core's time. That would also catch a new field that is declared as an `Instant`. It changes 150 files, and the fair queue and the gate's window serve both clocks.

**What went wrong.** A time is now converted when its effect is made, so a leap later in the same turn no longer shortens it. In seed 9 of `connections`, an answer from before a pause gave a fence
just ahead of the envelopes that showed the pause. A guest's effect now goes on only once a turn has read all its envelopes.
Results first waited for that too. Seed 1 of `noisy-tenants` then had a p99 of 11 ms, where 10 are allowed. Its slowest modest calls all came in the flood's first 150 ms, and the two that were traced waited before they were dispatched or given a cell.
That wait has nothing to do with the check, and is still there.
