# A restored cluster's jobs were done without their work, or never ran

**Found by** a tester of 0.6.0. Of 2,400 jobs that each wrote through a service in another shard, 4 to 45 were `done` after a restore and had no write. And without `--key`, a folder was restored with no warning, and no waiting job could be opened.

**Cause.** Jobs lie among a service's values, and so inherited a plain value's rule for restores: the same row, and nothing sealed. But shards are read at different moments, so the callee's could be from before an attempt and the job's from after it.

**Fix.** `Description::restore_of` tells a job's record and its request from a value. A sealed request asks for the key.
A done job has no request any more, so a backup now reads the open jobs before any shard's rows, and a restore opens again those that ended in between. A job with a key that was also sent in between is forgotten, so that its sender's next attempt makes it anew.
Only services that may call others are concerned. Any other job's writes lie in its own shard.

| Not chosen | Why |
|---|---|
| Put the erasure of requests off during a backup | The mark would be a write, and backups must work on full disks. With `--follow` it would always be on. |
| Pin each shard at its mark | An election loses the pin, and all shards that were read would have to be read again |
| Record no job's end during a backup | Stops every queue for that long |

**Left.** A recovery that takes back only a callee's shard leaves its callers' jobs `done`. Their requests are gone by then, as would be those of any client.

**Cost.** One more request for each shard. The due jobs of such services are in a backup twice, and wait in a temporary file while it is made. Backups have version 7.

**Tests.** `backup::jobs`, and `a_restore_opens_the_jobs_that_have_ended_since_a_backup_read_them`. The simulator's backups take the new pass, but it has no check that joins a job to its callee's writes.
