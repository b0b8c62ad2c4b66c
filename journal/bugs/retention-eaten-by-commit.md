# A slow commit used up a key's retention

**Found by** an independent audit of the replicated state.

**How it showed.** With `key_retention = "2s"`, the disk stalled for 3 s while an outcome was being recorded. A repeat 0.3 s after the success ran the guest again.

**Cause.** An outcome is kept from the stamp that its entry gets when it is proposed, with 500 ms added for the commit and the answer.

**Fix.** A leader's clock stands still once it is 400 ms ahead of the oldest entry that is not applied. The clock was always allowed to lose time. This
holds for recorded refusals and receipts too, and across a change of leader, which a delay of the sweeps would not have.

A backup counts on the clock moving on from the mark that it has read. So a time that a query has shown is never one at which the clock stands.

**Cost.** While commits take over 400 ms, expiring rows are kept longer in proportion.

**Test.** `a_stalled_commit_uses_up_no_retention`.
