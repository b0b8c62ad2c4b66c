# Two distant candidates split the votes in every term

**Found by** the simulator, in the first random seeds with a drawn topology. With 300 ms between two voters that both were needed, a group had no leader 10 s after its faults had ended.

**Cause.** Elections have no randomness: ranks keep candidates a tick apart. If a message takes longer than that, both ask for pre-votes before they hear each other. Both get them, and each votes for itself. The next term has the same timing.

**Fix.** A replica that is asking for pre-votes gives way to a far rival with a longer log, or with the same log and an earlier rank. That was already so when a leader's process is known to have ended.

**Cost.** None between nodes that are under 50 ms apart.

**Tests.** The random seeds 1804 and 2804, which failed without it. In half of the seeds of `dead-minority` the machine now loses its power, so that nobody is told of its end.
