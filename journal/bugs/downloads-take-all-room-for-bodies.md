# Downloads took all room for bodies

**Found by** an independent tester of overload.

**How it showed.** On a node of 1 GiB, 60 slow downloads had all their tenant's requests of over 64 KiB refused. 2,000 had another tenant's POSTs of 4 KB and its custom domains refused, and its streamed uploads hung.

**Cause.** A stream gave its seat back, and took as much of the room for bodies whatever the share and the bound said. Its window grew to the same limit at which requests are refused.

**Fix.** Both are things that a stream can do without, so they take only what is spare (`Limit::Spare`): for one tenant half of the room, and for large windows a quarter. A stream that gets nothing keeps its seat, and has a window of 2 KiB. The windows of guests' outbound bodies follow the same rule.

**Not chosen.** Shrinking windows. The bytes of a reader that stalls are in memory already, so that bounds nothing.

**Cost.** Windows are small sooner. At 1 GiB a tenant's first 13 downloads get 1 MiB, where 48 did. A tenant whose streams also fill its seats has all its calls refused.

**Judged again.** Both are costs. A window's size changes a stream's speed and none of its bytes, and each piece renews its `timeout`. An open stream is an open call, so it may hold a seat: the refusal is explicit, only its own tenant gets it, and a stream that nobody reads ends at its `timeout`.

**Tests.** `a_few_slow_downloads_leave_room_for_their_tenants_uploads`, `no_number_of_downloads_takes_another_tenants_room_for_bodies`.
