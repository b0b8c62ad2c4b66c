# A starting node took connections for half a second before it read them

**Found by** the independent tester who checked a record of clients' requests.

**How it showed.** While one member was silent, a restarted node answered calls up to 0.47 s after their deadlines.

**Cause.** It listened before it asked the other members about recoveries.

**Fix.** It still binds early, so that a taken port is its first error. It listens for clients only just before it serves them. Until then they are refused, and can try another node.

**Test.** `a_node_that_starts_beside_a_silent_member_takes_no_connection_before_it_reads_them`.
