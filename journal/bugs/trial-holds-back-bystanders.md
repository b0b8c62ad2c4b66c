# The start of a flood held bystanders back at the gate

**Found by** the scenario `noisy-tenants`, when other fixes shifted one of its fixed seeds. On 0.4.0 it fails in 2 of 60 seeds.

**How it showed.** In a flood's first 150 ms, a few modest calls waited 10 to 58 ms at their entries, which put their p99 over 10 ms.

**Cause.** The entry began to spill the flood, and started a trial of the way. The way was free: those calls lay in their holders' queues. So no result came, and only a result makes room.

**Fix.** While a trial has seen no queue on the way, a tenant that has few of the delayed calls does not wait.

**Wrong guess.** We first read the cell host's scheduler. No modest call had waited there.

**Cost.** None measured.

**Test.** `noisy-tenants`, which now holds in 150 seeds.
