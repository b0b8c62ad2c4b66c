# A claim that took over 2 s ended its key as `lease_lost`

**Found by** independent audits of the core and of the operator's tools.

**How it showed.** A disk stalled for 3 s. Calls with keys and 20 s of time failed for good at their first write. Calls without keys succeeded.

**Cause.** The holder counts a claim from when it asked, and began to renew it only once the guest ran. So the guest started on a claim that had run out.

**Fix.** The claim is held, and renewed, from the moment that it is asked for. A renewal needs no disk. If the answer still leaves under 500 ms, the holder
asks again through the log before it starts the guest. Asking again alone would not do: where every commit is slow, no answer is ever fresh.

**Cost.** Renewals for claims that take over 150 ms to commit, in the one message that each shard gets per tick.

**Test.** The scenario `slow-claims`.
