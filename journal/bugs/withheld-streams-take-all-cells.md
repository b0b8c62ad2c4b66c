# Withheld bodies to streaming services take all cells

**Found by** a tester of the fixes.

**How it showed.** One client sent heads with a length of 20,000 bytes, and no bodies, to streaming services of three tenants. Another tenant got 503 for 30 of 30 calls. 0.4.0 does the same.

**Cause.** Such a call gets its cell before its body, so it is not among the awaited bodies. `OpenStreams` counts it only from its response's head, so it takes the spared eighth of the cells too.

**Open.** Untried: count a call whose request streams from its admission.
