# Deploys that lost a race used up `deploys_per_minute`

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** After 3 deploys of 20, and many that got 412, the next got 429.

**Cause.** A deploy paid before it went to its shard, and nothing was given back.

**Fix.** One that ends with `executed: no` is refunded. If its shard has rejected it, the answer waits up to 2 s for that. A deploy whose node dies after paying stays paid.

**Test.** `deploys_that_lose_a_race_use_up_no_quota`.
