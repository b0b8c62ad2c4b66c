# Calls with keys of a tenant that was full lost half a second

**Found by** an independent audit of the replicated state.

**How it showed.** On an idle node, a full tenant's replays with a deadline of 300 ms all got `outcome_unavailable`, and so did its first new key after the quota was lifted.

**Cause.** A leader that needed a fresh word on the tenant's storage dropped the claim. The word came at once, but the holder repeated its ask only after 400 ms.

**Fix.** The ask waits at the leader (`leader/lines.rs`), and is taken in the step in which the word comes.

**Cost.** None.

**Test.** `a_claim_of_a_tenant_that_was_full_goes_on_as_soon_as_its_standing_comes`.
