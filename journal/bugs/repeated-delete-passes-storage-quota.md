# Repeating one keyed delete let a tenant pass its quota

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** A tenant stored 48 MiB under a quota of 16.

**Cause.** Each replay returned what the first delete had freed, and its node reported that again.

**Fix.** A replay under a client's key has no growth. Answers are not stored, so this holds in both formats.

**Cost.** If a write's first answer is lost, its growth is known only from the next count.

**Test.** `a_clients_repeat_of_a_write_has_no_growth_to_report`.
