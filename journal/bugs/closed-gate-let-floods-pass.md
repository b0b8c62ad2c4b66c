# A closed gate let a flood of many tenants pass

**Found by** 400 two-core machines, at three times their load. A tenth of the calls succeeded, and route leases lapsed everywhere. The gate refused 3,152 calls on each node,
and call threads that were behind refused 18,568. At the steady load, those threads also caused 95% of all refusals, for no need.

We modelled 60 such machines around the real gate (`gate/forwarding/tests/cluster.rs`): one queue for all packets, a cost for clients' packets, and stalls of up to 100 ms.
With one tenant, the gate held. It failed once the model had two more things that the real run had.

| Fault | Cause | Fix |
|---|---|---|
| A closed gate admitted far more than its rate | It admits each tenant's calls with a chance that it works out from the last tick. A thread that is behind passes calls on in fits, and after a quiet tick each of 40,000 tenants was within its share. | A tick admits at most 1.2 times the rate, but for tenants with under half of the average |
| It closed late | It heard only of the calls that the thread had passed, which were no surge | Threads report how many they refused |
| Threads refused at the steady load | Their line stood after 64 late calls, which come in 85 ms | It takes 512, and 1,000 a second are forgiven while none is 300 ms late |

The model's figures are for each second of the flood, in percent of the steady calls. The edge passes 1.3 times the steady calls.

| | Took over 400 ms | Served sooner |
|---|---|---|
| Before | 10, 37, 45, 47 | 83, 45, 28, 28 |
| Only with the threads' reports | 3, 20, 52, 60 | 82, 60, 35, 20 |
| Only with the bound, at 1.05 | 4, 7, 5, 3 | 76, 48, 35, 43 |
| **With both** | 0, 0, 1, 0 | 64, 34, 37, 30 |
| With both, if the edge passes all | 8, 4, 0, 0 | 72, 58, 60, 60 |

In the second after the drop it refuses 24% of the calls, and 1% in the next. Aiming at a queue of 40 or 60 ms, in place of 20, served no more.

**What is left.** These causes are inferred, since the real gates kept no log. The gate goes by the quickest quarter of the holders, so it does not see one pool drown.

**Tests.** `a_flood_of_many_tenants_fills_no_queue_though_edges_pass_it_on_in_fits` and `a_slow_thread_with_few_calls_refuses_only_once_they_are_very_late`.
