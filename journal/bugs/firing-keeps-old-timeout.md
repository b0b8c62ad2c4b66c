# A firing ran a new generation under the old one's timeout

**Found by** an independent audit of the replicated state. A deploy that raised the timeout just before a tick had its job cut at
the old 200 ms.

**Cause.** The leader gave the firing the timeout that it had read with the claim, and a holder only ever lowers one. The claimed
copy also kept the old grace.

**Fix.** A firing has no timeout of its own, so that of the generation which runs it counts. A change passes a new grace on to
claimed ticks.

**Cost.** A firing whose holder freezes ends when contact is lost, and not at its timeout, unless that is under 2 s.

**Tests.** The scenario `troubled-ticks`.
