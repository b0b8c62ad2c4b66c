# A follower's hung disk made its leader fill its own link

**Found by** an independent tester of the protocols. Healthy nodes sent 113 MiB/s for under 0.4 MB/s of writes.

**Cause.** Such a follower answers heartbeats and drops appends. The `raft` crate takes each answer to a heartbeat as leave to send its probe again, or
to pass its window, and here every round of reads is a heartbeat.

**Fix.** While Raft waits for a follower, those answers send nothing but one empty append a tick. Its answer shows whether entries were lost (`replica/probes.rs`).

**Cost.** A lost probe is made up for after up to a tick and a round trip.

**Left.** The window is still 64 appends of 512 KiB, which is most of what a small node may queue for all its peers.

**Test.** `a_follower_whose_disk_hangs_gets_no_entry_twice_however_many_read_and_then_catches_up`.
