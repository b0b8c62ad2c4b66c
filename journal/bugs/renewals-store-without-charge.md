# Keyed renewals left rows that no quota counted

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** 60,000 requests left 5.4 MiB under a quota of 1 MiB.

**Cause.** A renewal, like adding a domain that the service has, leaves a receipt and no audit entry.

**Fix.** Both are refused once the name has 2,000 receipts, as prunes are. Requests that change something are not, so a former owner cannot lock the next one out. Receipts of key-value writes stay uncounted, as they last 5 minutes.

**Test.** `a_name_keeps_only_so_many_receipts_that_cost_nothing_and_can_still_change_hands`.

**A tester of the fix** had a former owner use the 2,000 up for the next one. They are now counted for each tenant.
