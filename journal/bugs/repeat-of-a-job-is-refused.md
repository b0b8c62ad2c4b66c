# The repeat of an accepted job was refused, and a call's key barred a job

**Found by** a tester of [the fix for keys that ran twice](key-is-both-call-and-job.md), with no fault.

| Showed as | Cause | Fix |
|---|---|---|
| A job, or its repeat, got `key_reused` once a plain call had the same key, path and body. That fix had brought this in. | Any such record in the ledger counted as an earlier sending, though it never had `Prefer` | A fingerprint notes whether its request could be either, and only those count in the other place |
| A repeat got 400, 403, 404 or 413 with `executed: no` after a deploy or a delete, though its job was kept or its call had run | The refusal came before any look at the job's row | A keyed request for a job asks that row before it is refused, and then the ledger if it has no delay |

**Cost.** Two bytes in such a fingerprint, and up to two reads before such a refusal. Records of 0.6.0 have no note, and so count only in their own place, as they did.

**Left.** A repeat of `POST S/jobs` is still refused before its key is asked.

**Tests.** `a_request_that_can_only_be_a_call_or_only_a_job_has_a_key_of_its_own` and `a_repeat_gets_its_first_answer_where_a_new_request_for_a_job_is_refused`. The latter's check of the control API is expected to fail.
