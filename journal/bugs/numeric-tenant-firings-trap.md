# Every JavaScript firing of a tenant named `1042` trapped

**Found by** an independent audit. The deploy and clients' calls succeeded, and each firing was `guest_trapped` before the service's code ran.

**Cause.** A firing's authority was `<service>.<tenant>`. By the URL Standard, a host that ends in a number must be an IPv4 address, so the engine could not make the request.

**Fix.** The authority ends in the cluster's domain, as a client's does. A fixed suffix also passed, but the guest would then see a host that nobody can call.

**Test.** `javascript_takes_the_firings_of_a_tenant_whose_name_is_a_number`, with the tenants `1042` and `0x1f`.
