# Withheld bodies to streaming services take all cells

**Found by** a tester of the fixes.

**How it showed.** One client sent heads with a length of 20,000 bytes, and no bodies, to streaming services of three tenants. Another tenant got 503 for 30 of 30 calls. 0.4.0 does the same.

**Cause.** Such a call gets its cell before its body, so it is not among the awaited bodies. `OpenStreams` counts it only from its response's head, so it takes the spared eighth of the cells too.

**Fix.** A call whose request streams counts from its admission, and needs room in its tenant's share whichever service it is for.

**First try.** A call beyond that share was refused at once. A tester's burst of short uploads then lost a third, where all had waited and succeeded. Now they wait in line for a cell.

**Cost.** Such calls have seven eighths of the cells.

**Test.** `bodies_that_are_withheld_from_streaming_services_leave_cells_to_others`.
