# One tenant's answer signed visitors out of every other tenant's service

**Found by** a tester who tried the manual's caveats in Chromium.

**How it showed.** A sign-out page with `Clear-Site-Data: "cookies"` cleared the `HttpOnly` cookie of another tenant, as a browser clears cookies for the whole registrable domain.

**Cause.** The edge checked only `Set-Cookie`.

**Fix.** Where the request's registrable domain covers the cluster's, the edge leaves only the kinds that concern one origin, and says so in the service's log. The crate `psl` knows the registrable domain.
A setting for "our domain is a public suffix" was the other way. The list makes it needless, and also handles `www.example.com` beside `apps.example.com`. Comparing the last two labels would have taken the header from every `.co.uk`.

**Cost.** A domain that entered the list after a release is treated as shared until the next one.

**Tests.** `a_guest_clears_cookies_only_at_a_domain_of_its_own` fails on 0.6.0. `cookies_are_cleared_only_where_no_other_tenant_has_any` has the cases.
