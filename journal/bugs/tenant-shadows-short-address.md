# A tenant's name could be another's short address

**Found by** a reading of the manual, which described it.

**How it showed.** The services of a tenant `shop--acme` could set cookies for `shop--acme.<domain>`.

**Cause.** Nothing refused the name.

**Fix.** Each request that can make a tenant does, unless that tenant exists.

**Test.** `no_new_tenant_has_the_short_address_of_a_service_as_its_name`.
