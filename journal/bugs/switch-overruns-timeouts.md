# A switch overruns services' timeouts, and closes idle TLS connections

**Found by** an independent audit of the switch.

**Cause.** The next program's lobby cannot look a service up until its shard has a quorum, for which it waits up to 10 s. A timeout passes on only with a request that the old program has seen. And TLS has state in the process, so an idle connection is closed, which a request can always cross.

**Fix.** The next program's lobby reads a service's `timeout` from the node's own rows, if it holds that shard. It has no lease then, so a replica that is behind can go by an earlier generation's. That only moves a refusal.

**Open.** A node that does not hold the shard still waits. Passing on the timeouts that the old lobby has read would cover only services that were called in its second. A TLS session could pass on only with its keys, and the kernel's TLS or another library to resume it.

**Test.** `a_services_timeout_holds_while_the_next_program_waits_for_its_peers` was an expected failure. `known_issue_a_switch_overruns_the_timeout_of_a_service_that_the_node_does_not_hold` and `known_issue_an_idle_tls_connection_does_not_outlast_a_switch` are expected to fail.
