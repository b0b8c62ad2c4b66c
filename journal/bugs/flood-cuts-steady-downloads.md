# Trickling uploads got another tenant's steady downloads cut

**Found by** an independent audit of the listener's eviction. Beside 600 uploads of a byte every 40 ms, 6 to 9 of 16 downloads at 100 kB/s were cut after their 200.

**Cause.** The node sees a download move only when the kernel takes bytes, which it does in large steps. In between, the download counts as stalled. All moving connections were kept before stalled ones, whoever held them.

**Fix.** What a tenant holds beyond half of the bound goes before the stalled connections of others. Another audit split the flood between two tenants, whose halves filled the listener.
So all tenants that move an eighth of the bound or more now share that half.

**Cost.** Tenants whose moving transfers hold over half of the bound can lose those above the half to a flood of stalled connections under many names.

**Many tenants.** A trickle of eight or more still won, as each held no more than the one that downloads. Now half of the bound is first for transfers that keep up 8 KiB a second, with pauses of up to 4 s. A flood that passes that rate is real load, and shares that half by tenant.

**Test.** `eviction::tests::a_flood_that_trickles_costs_no_other_its_downloads`, and `a_transfer_in_large_steps_makes_headway_and_a_trickle_does_not`.
