# A node that stopped at damage let a removal pass another's reading

**Found by** an independent audit, which tried the fix in [dead-removal-stops-shards](dead-removal-stops-shards.md).

**How it showed.** Two of four nodes had damaged rows that nothing had read, and a whole one was removed. The first found its damage and stopped. The removal
then ended, the second stopped too, and shards stayed down with two of three replicas lost.

**Cause.** A replica was excused from reading while its group could not spare it, and that was asked anew for each report. So the first node's stop
excused the second from holding up the move, though its reading went on.

**Fix.** A reading that has begun holds up each move that lowers a quorum, until it ends. That alone left a hole: a replica that started again while the first was
down never began one. So only replicas that *leave* can excuse it now. A move is then released only once a quorum of those that stay have read their disks, unless it drops replicas that are down.

**Cost.** Beside a replica that stays and is down, a reading can stop a second node, and its shards wait for one of the two. The node that was to leave still has its whole copy then.

**Tests.** In the simulator, `a_replica_that_stays_and_stops_amid_the_reading_does_not_let_the_move_pass_it`, the same for one that leaves, and
`a_replica_that_starts_again_while_another_that_stays_is_down_reads_its_disk`. They give each member a zone, as four in three zones have only three replicas.
