# A deploy whose node stalled took a tenant past its quota of services

**Found by** an independent audit that tried the known issues. Under a quota of one, two deploys made two services, if the first one's node
stalled between its charge and its change. Uploads passed the storage quota in the same way, during a whole compile.

**Cause.** A census replaced the estimate, and added back only the charges that were made after it began.

**Fix.** A charge leaves a reservation, which its node releases when the request has ended, and which otherwise expires. A census adds the
reservations. A request for which only they make the difference waits and counts again, so a lost release refuses nobody for a quota. An upload
is now only checked before its compile, and charged after it.

We first meant to release before the client's answer and to refuse at once. A release that is lost would then refuse a client who makes one change after another.

**A sibling.** An upload whose node froze after its code was stored was recorded at the thaw, however long ago its reservation had ended. It can now be proposed only until 10 s before that end.

**What we could not show.** That a commit of over 10 s outlasts its reservation. With hung disks, and with a slow lane to the log, its shard answered no count either, so nothing else was admitted.

**Cost.** One more read for each upload. For a tenant with such a quota, one more commit for each deploy, after its answer, and two for each upload.
At the quota, a deploy waits up to 20 s for one whose node has died, and 80 s for an upload.

**Tests.** `a_deploy_that_stalls_after_its_charge_still_counts_toward_the_services`, `an_upload_that_stalls_for_longer_than_its_reservation_is_not_stored` and
`an_upload_that_stalls_after_its_charge_still_counts_toward_the_storage` in the simulator.
