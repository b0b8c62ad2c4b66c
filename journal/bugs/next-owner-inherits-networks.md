# A private network that was opened to a tenant stayed open to its name's next owner

**Found by** a reading of the manual, which stated it. It also said that a guest could learn whether an internal name exists.

**Cause.** An entry of `tenant_networks` went by the name. A name with only closed addresses had an error of its own.

**Fix.** An entry is for one [ownership](../ownership.md), and a bare name stands for the first. A call has its ownership from its route, also under a sublease. Idle connections go by it too.
A name with no open address gets `DNS-error`, whether it exists or not. `localhost` exists everywhere, and keeps the error that helps a developer.

Not taken: binding an entry to whoever has the name when the node starts. A restart would hand it on.

**Cost.** An entry for a name's later owner needs its number. How long a lookup takes can still hint at whether a name exists.

**Tests.** `a_network_that_was_opened_to_a_tenant_is_closed_to_the_next_owner_of_its_name` and `a_name_with_only_closed_addresses_fails_as_one_with_none_does`.
