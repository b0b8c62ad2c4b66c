# The operator's token changed a suspended tenant's certificate

**Found by** a tester who followed up leads from reading.

**How it showed.** The upload got 200.

**Cause.** The standing was read only for a tenant's own request.

**Fix.** It is read for the domain's owner, whoever asks.

**Test.** `not_even_the_operator_changes_a_suspended_tenants_certificate`.
