# Invented tokens locked the operator out while a shard was down

**Found by** an independent audit of overload. 400 requests a second, each in the name of another tenant, took every control seat.

**Cause.** A token's check waited 10 s for a leader, in a share of the tenant that the token claimed.

**Fix.** Once half of the room is taken, a check whose shard has no leader is refused at once. And 32 seats are the operator's alone,
whatever real tenants do. One share for all unchecked tokens was rejected, as a stranger would then have locked out every tenant.

**Cost.** Tenants have 992 seats in place of 1,024.

**Test.** `invented_tokens_leave_room_for_others_while_their_shards_are_down` in the simulator, and
`no_number_of_tenants_takes_the_operators_last_seats` in the server.
