# Schedules were charged to nobody

**Found by** an independent audit of bounds.

**How it showed.** A tenant with a storage quota of 200 KB deployed small services with 16 schedules each. It was charged 200 KB, and its backup had 4.3 MB.

**Cause.** A schedule's rows, with the outcomes of its last 16 firings, were not among those that count.

**Fix.** Each schedule counts as 8 KiB from its deploy on. Charging its rows as they grow would still have passed the quota, because no firing is refused for room.

**Cost.** A tenant's storage rises by that much at the next change of each service with schedules.

**Test.** `a_schedule_is_charged_from_its_deploy_until_it_is_gone`.
