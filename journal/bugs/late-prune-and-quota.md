# A prune or a quota acted again after its command had ended

**Found by** an independent audit of the clients. The first attempts of `torpor prune` and `torpor tenant quota` lay unread in a
frozen node. Both commands went on at another node and exited 0. When the first thawed, it put back a quota that had been raised since, and
pruned a service that had been deleted since, which erased its data.

**Cause.** The command repeated these requests without a key, and a node would not have read one. Their receipts were named by the
node that took them, and lasted 12 s.

**Fix.** The command gives a fresh key to every request that changes anything. For a prune and for a tenant's quotas and tokens, the
receipt is named by that key and the request, and lasts 24 hours (`state/once.rs`). No stored format changed: clients share one reserved boot number.
`edge/control/terms.rs` lists what makes each other request safe to repeat.

A guard by generation was considered for the prune. It would still have let a late one drop the upload of a deploy under way.

**Cost.** About 100 bytes for a day for each such request. No quota counts them, so a service takes at most 2,000 prunes with a key in 24 hours.

A node can be frozen for longer than a receipt lasts. So it refuses a request that changes something, if that may have lain in its socket for
over 10 s. A fresh one can get that refusal just after a long freeze, and is sent again.

**A proxy that holds a request for longer than its receipt** made it act again, as it then has the same bytes as a new one. A date in each request was first rejected, because a client's clock may be wrong.
Now the command sends `Torpor-Sent`, and a node refuses a change that is too old by that. The refusal has the node's time, by which the command dates its next attempt. A guard like `If-Match` was not taken: quotas have no version.
`late_orders::an_order_that_comes_again_after_a_day_does_nothing` replaces the expected failure of that name.

**No design helps a client that sends no date.** Take two histories: a proxy delivers one request again after two days, and a job sends the same prune with the same key every other day. The cluster gets the same bytes at the same times, and must act in only the second, since a key is free again after its 24 hours.

| Option | Verdict |
|---|---|
| Receipts that last longer | Moves the bound, and the same two histories meet there |
| Receipts that never end | The job is acknowledged and does nothing, for good, and each order takes room for ever |
| Refusing every change without a date | Breaks each client of 0.4.0, and plain `curl` |

So the key's retention is a limit, which the page on HTTP states.

**Tests.** `late_orders::a_request_that_comes_again_after_its_command_does_nothing`,
`late_orders::an_order_that_lay_in_a_frozen_node_is_refused`, and
`a_clients_key_outlasts_the_nodes_own_repeats_and_a_service_keeps_only_so_many` in the core.
`an_undated_order_that_comes_again_after_a_day_does_nothing` is expected to fail.
