# Two tests of restarts failed on a busy machine

**Found by** running the tests of real processes in a loop on crowded cores. Each failed once.

**Cause.** The tests'. One called a node that it had started, and had not waited for. The other knows the refusals that a starved node gives whether or not another stops, and its list lacked that of a starved cell host.

**Fix.** The first waits until the node is ready. The second has that refusal in its list. It still allows none from the node that stops, and wants one restart with none at all.

**Review.** A developer who had not written the change agrees, by reading. A host gives that refusal to any call that has had no turn within 100 ms, and nothing in `turns` knows of a stop.
A stop that caused it at other nodes, and only in some restarts, would pass. That was so already for the other three.

**Tests.** `memory::a_replica_catches_up_with_many_replays_of_a_large_outcome` and `rolling::a_rolling_restart_fails_no_call_no_deploy_and_no_firing`.
