# A leader whose appends were all lost kept the lead

**Found by** an independent audit, in reading the protocols. It showed in a unit test: the shard committed nothing for as long as the test ran.

**Cause.** Raft judges a leader by the answers to its heartbeats, and those go on another lane than appends.

**Fix.** A leader steps down once its own disk has had an entry for 10 s that does not commit, and does not stand for the next 3 s. It does so only if the
other voters are a quorum that it hears, whose disks do not hang and who need no snapshot. Otherwise nobody could be elected, and the shard's calls would stop with its leases.
The 10 s double each time, since all links may just be slow.

**Cost.** Where one append takes over 10 s on every link, there are a few needless elections.

**Tests.** `a_leader_whose_appends_are_all_lost_gives_way` and `a_leader_that_commits_nothing_stays_if_the_others_could_not_either`, and in the simulator
`a_leader_that_is_heard_and_whose_appends_cannot_pass_gives_way`.
