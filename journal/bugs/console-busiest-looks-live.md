# "Busiest tenants" looked live while its node was frozen

**Found by** an independent audit of the clients.

**Cause.** The card is drawn from the activity's answers, but stands outside the part that [is dimmed](console-frozen-looks-live.md) when those are late.

**Fix.** It is dimmed with that part.

**Cost.** None.

**Test.** "figures are marked as old while their node is frozen" in the console's `truth.test.js`, which now looks at every card.
