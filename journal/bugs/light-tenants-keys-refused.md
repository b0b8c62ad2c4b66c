# Beside a greedy tenant, a light one's concurrent calls with keys were refused

**Found by** an independent review of tests that had been loosened. The scenario `full-disks` had been changed to make one such call at a time.
Of eight at once, two to five got `quota_exceeded`.

**Cause.** A running call is promised 1 MiB of the disks. That is more than a light tenant's part of small disks that another has filled.

**Fix.** A claim that lacks room only for its tenant's running calls waits for them at the leader. It waits only while one of them began or
ended within the last second, as they may be long, or be its own callers. The scenario has its first workload back, and allows no refusal.

**Left.** Beside a call that runs for longer, such a claim is still refused.

**Cost.** A claim of a tenant with running calls works out its allowance twice. A refusal can take a second longer.

**Test.** The simulator's scenario `full-disks`.
