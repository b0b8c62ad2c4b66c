# After `tenant restore`, keys wrote twice or replayed lost writes, and a copy did the original's work

**Found by** a tester, who tried the caveats of the manual of 0.6.0. The manual had exempted this command from "no success is replayed without its writes".

| Showed as | Cause | Fix |
|---|---|---|
| After `--replace`, a key replayed a success whose write was gone | Nothing told the ledgers | [Each shard learns which writes were taken back](../service-life.md#keys), and answers `lease_lost` for them |
| After a tenant's deletion, a key made its write a second time | Its record was not restored | The restore brings the backup's outcomes, and the records of jobs with keys |
| A copy under another name fired each tick a second time, with the real secrets | It got the same release | It gets no schedules and takes no jobs. Its jobs wait for a deploy. |
| In another cluster, records showed a former secret | Its fingerprint was made under the backup's key | The cluster hashes anew those that the command can open. For the rest it keeps the length, and shows `[unknown]` for a path that could hold one. |

Outcomes still outlast a purge, as they do a delete: their service's owner has erased the data, and a second run would repeat the call's other effects.

**Cost.** In another cluster, a secret that had already left the history hides every path that is as long.

**Tests.** `backup::tenant::work`, `a_restore_takes_back_just_the_writes_between_its_backup_and_its_beginning`, and the planted bug `UndoneWritesReplay`.
