# A stalled flood now and then got another's idle connection closed

**Found by** `crowds::a_flood_of_untaken_answers_closes_no_connection_of_others`, which failed once on a busy machine. With 36 copies on three cores, it failed 30 of 900 runs.

**Cause.** Idle connections were kept last, but for a small reserve. A flood's newest connections have sent no request, so they are idle and nameless too. When the node fell behind, several of them filled that reserve.

**Fix.** Idle connections of up to an eighth of the bound are kept before the stalled ones that a tenant holds beyond half of it. The same 900 runs then all passed.

**Cost.** Such a tenant can lose a steady download that looks stalled a little sooner.

**Tests.** That one, and `eviction::tests::a_stalled_flood_and_its_newest_connections_cost_no_other_an_idle_one`.
