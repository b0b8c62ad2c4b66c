# `torpor call` ran in another cluster than the one that was named

**Found by** an independent audit of the clients. The control port was forwarded, and a local cluster had the same port for calls.

**Cause.** The command joins the given host with the port that `/healthz` names, and nothing checked who listens there.

**Fix.** `/healthz` names the cluster, the call carries that in `Torpor-Cluster`, and any other cluster refuses it unrun.

**Cost.** One look at a header for each call.

**Test.** `client::a_call_does_not_run_in_another_cluster_that_has_the_same_port`.
