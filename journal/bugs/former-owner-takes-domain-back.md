# A former owner could take its domain back

**Found by** a reading of the manual, which described it.

**How it showed.** Its TXT record proved the name for as long as it was left in DNS.

**Cause.** The record's value never changed.

**Fix.** A name's shard counts how often each tenant has lost it or given it up. While another tenant has the name, that count is part of the value.

**Cost.** A row of 18 bytes stays for each name and former owner. Losses from before format 6 are not known.

**Test.** `each_return_to_a_name_that_another_tenant_has_takes_a_new_proof`. `only_a_tenants_own_record_proves_that_it_owns_a_name` had asserted that the value stays, and now asserts that the old record fails.

**A tester of the fix** took the name with the old record while its next owner made its service anew. The count now rises when another tenant gets the name, and is always part of the value.
