# A key ran twice if `[jobs]` came or went between a request and its repeat

**Found by** a tester of the core, with no fault. A request with a key and `Prefer: respond-async` got 200, and its repeat 202, or the other way round. The guest wrote twice.

**Cause.** The generation decides whether such a request is a call or a job. A call's key lies in the ledger and a job's in its row, and each asked only its own place.

**Fix.** Such a request first asks the other place (`core/src/call/keyed/either.rs`). If that has the same method, path and body under the key, its answer is replayed. Otherwise jobs and calls keep their separate keys.
A request with `Torpor-Delay-Ms` can only be a job, and asks nobody.

We did not record each 202 in the ledger instead. A send that is lost or refused would then be final, where its repeat must make the job.

**Cost.** One read at a shard's leader, for a request with a key and `Prefer` but no delay.

**Left.** The read and the claim are not one step. A repeat can still miss its first sending if both are under way at once, and the change is acknowledged between them. A call claims its key within a tick of its start.

**Test.** `a_key_runs_once_although_a_change_turns_its_request_into_a_job_or_back`.
