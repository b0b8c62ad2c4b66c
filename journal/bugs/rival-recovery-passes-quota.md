# After two recoveries met, a tenant passed its quota of services

**Found by** an independent audit of [the same fix for keys](rival-recovery-hides-lost-write.md). The earlier recovery brought four services, and a tenant with 5 of 5 deployed four more.

**Cause.** A book is [counted again in each era](recovery-lifts-storage-quota.md), and the merged cluster stays in the later one.

**Fix.** A book goes by the era of keys, which changes when a rival wins a shard.

**Cost.** One more count for each tenant with such a quota, whenever that era changes.

**Test.** `services_that_an_earlier_rival_recovery_brings_count_toward_the_quota`, in the simulator.

**Since then.** [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides no longer merge, so the code and the tests for such a meeting are gone.
