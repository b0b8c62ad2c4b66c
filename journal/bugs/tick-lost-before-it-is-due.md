# A tick was lost with a leader that died before it was due

**Found by** a review of the documents' caveats. A leader that was killed 60 ms before a tick left it as `lease_lost`, and its
guest never ran.

**Cause.** Ticks were claimed 100 ms ahead, and a second ahead in a storm, so that the commit delayed nothing. A claimed tick may
have run, so no later leader fires it.

**Fix.** A tick is claimed only once it is due. What remains is the time from that commit to the guest's start, which no design
can close while a tick runs at most once.

**Cost.** Every firing starts one commit later. In a storm, claims wait behind the records of earlier firings, which is what
claiming a second ahead had avoided.

**Tests.** The scenario `troubled-ticks` kills a leader just before a tick.
