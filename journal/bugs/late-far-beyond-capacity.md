# Far beyond a cluster's capacity, calls ran out their deadlines

**Found by** runs on 39 and on 400 machines, and a review of what one tenant can do to another.

**How it shows.** In the simulator, one tenant floods for 3 s, and another makes 20 calls a second at each node. All have a deadline of 1 s.

| Nodes | What is short | The flood's calls a second and node | The other tenant, in those 3 s |
|---|---|---|---|
| 12 | Processors, for packets | 3,000, or 10,000 | No call late, and at most 0.5% refused |
| 30 | The same | 6,000 | None late, 0.7% refused. 49 of the flood's were late. |
| 12 | The same | 20,000 | 54% late, and as many for 2 s afterwards |
| 12 | Links of 2 MB/s, for answers of 8 KB | 1,500 | None late, 0.6% refused |
| 12 | The same, with 15 KB | 3,000 | 24% late, nearly all in the first 2 s |

**Cause.** The gate learns of a queue from results, and those wait in that queue. All that is forwarded until then has to drain, and at such rates that takes longer than a deadline.

**Fix.** The [window of forwarded calls](../forwarding-window.md) does not wait for a result. Once a surge has put more calls on their way than 250 ms of the usual rate, the others wait through a trial.
A burst of sleeping guests therefore costs up to 100 ms, and is not refused. We had thought that this needs a receipt for each dispatch, which is half as many packets again.

**Tried, and not kept.** A probe followed each 64 KiB of responses of 2 to 16 KiB. While four were out, such responses took the lane for bodies, where tenants take turns. In the test's flood of 2 s, 55% of the other
tenant's calls were then late. We suspect that lane's window, which is 1 MiB for each peer, or over 5 s of such a link in all.

**Left.** A machine that cannot even read and refuse what its clients send still answers late. Only the last row was run again.

**What that left.** The last row's test had passed on its one seed by chance. In four of 12 seeds, 2 to 57 of the other tenant's calls were late.

**Its cause.** We logged the queue before each node's link. Half of the nodes had none, and the others up to 860 ms. The gate goes by the lower quartile of the holders, so it
took the way for clear, and a trial that ended let hundreds of calls go at once. Responses of up to 16 KiB take no credit, so nothing else bounded them. A call from one such node to another waited in both queues.

**Its fix.** Each dispatch says how far its entry has read the holder's results (`membership/peers/backlog.rs`). Once a tenant's responses are 100 ms late, the holder holds that tenant to a window on
that way for 500 ms, and on each if two are late: what that way has carried in 300 ms. It refuses the other calls unrun. That takes no further envelope, and distance does not count.

**What failed.** A window only on the way that was late, and only for responses already sent, left three seeds of 12 with late calls: a burst is admitted before its first response exists.
Without the dispatch's own wait in the lateness, none was late in 15 seeds, but the p99 reached 917 ms. With it, none was in 24, and the p99 was 259 to 596 ms.

**A regression.** At first one late way held the tenant on all. A tester showed that a fault at one entry then had a quarter of its tiny calls refused at a sound one. Now that takes two late ways, and
holds only on ways that have lately carried such responses of it, by their size there. The p99 in the test's 12 seeds was then 269 to 405 ms.

**Cost.** About 6 bytes in each dispatch, and a few lookups at the holder. A tenant whose responses meet a stall of the network of over 300 ms has calls refused that would have waited.

**Tests.** `no_call_runs_out_its_deadline_beside_a_far_larger_flood`, and `a_modest_tenant_is_served_beside_a_flood_that_fills_the_links` for the milder case. Those of `backlog.rs` show who is not refused.
