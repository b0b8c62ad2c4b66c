# A follower's hung disk made its leader fill its own link

**Found by** an independent audit of the protocols. Healthy nodes sent 113 MiB/s for under 0.4 MB/s of writes.

**Cause.** Such a follower answers heartbeats and drops appends. The `raft` crate takes each answer to a heartbeat as leave to send its probe again, or
to pass its window, and here every round of reads is a heartbeat.

**Fix.** While Raft waits for a follower, those answers send nothing but one empty append a tick. Its answer shows whether entries were lost (`replica/probes.rs`).

**Cost.** A lost probe is made up for after up to a tick and a round trip.

**A sibling.** Raft's window counts appends, and 64 of 512 KiB are most of what a small node may queue for all its peers. Once a follower lacks more than a
usual log, its window is now about that many bytes, and at least four appends. So on a small node it catches up more slowly over a long link.

**Tests.** `a_follower_that_answers_no_append_is_sent_about_one_usual_log`, and
 `a_follower_whose_disk_hangs_gets_no_entry_twice_however_many_read_and_then_catches_up`.
