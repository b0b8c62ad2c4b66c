# One revision's code ran with the other's secrets and grants

**Found by** a tester of streams. A canary turned `streaming` on, and clients posted 20 kB. In 67 of 300 calls the stable code had the canary's variables.
Another tester saw that a guest's large call with a key never reached such a canary, despite `sticky_header`.

**Cause.** A call that leaves ahead of its body and draws a side that does not stream is sent again whole. So that it is not drawn twice, the holder replaced its revision,
but kept its lot. The code came from the one, and the settings, limits and side from the other. That rule also overrode the sticky header, and caught calls that were declined only for their key.

**Fix.** `Release::settled_lot` chooses a lot and never a revision. Everything else follows from the lot, so the search of both revisions for a route's files is gone.

**Not taken.** The first lot could travel back to the entry and come with the second dispatch. That needs a field in three messages, and gives the same shares.

**Tests.** `streams::canaries::an_upload_runs_one_revisions_code_with_that_revisions_settings`, `a_guests_large_call_with_a_key_reaches_the_canary_and_keeps_its_side`.
