# A secret in a call's path was shown and exported (partly open)

**Found by** an independent tester of tenants and domains.

**How it showed.** A webhook at `/hook/VALUE` had that value in `torpor requests` and in its span.

**Cause.** The entry records the path, and only the cell host had a mask.

**Fix.** Both places where a record leaves the cluster read the service's history, and hide its present and former secrets, also where they are percent-encoded or cut (`server/src/path_masks.rs`). A path that cannot be checked is not shown.

**Not taken.** The holder could return a masked path with its reply. That misses refusals, replays and calls whose clients left, and adds work to each call.

**First try.** It read one page of the history, and masked before it decoded. A new tester found a secret beyond that page, one that a secret `0` unmasked by breaking `%20`, and a forged row by `%0A`.

**After a prune** the mask knew only the generations that were left, so an old record showed its secret. A record is now `[unknown]` if its generation is older than all that the mask has read. One with no generation goes by its time.

**That was not enough.** Clients go on sending a former secret to later generations, and a prune revealed it in records that had hidden it. Now `torpor requests` shows `[unknown]` for every record from before the service's last prune that dropped generations. The audit trail has that time already, so no stored format changes. It is read after the history, and only if that lacks its first generation and is shorter than 100. So a service whose history just rolls over reads no trail and keeps its paths.
To hide all paths of a shortened history would need no clock, but would hide new calls too, until 100 generations are there again.

**Open.** Once no generation in the history has a former secret, nothing of it is left to compare with. It then shows:

- in calls that come after the prune, and in spans that are exported after it;
- in calls that came while the prune was committed, or so shortly before that their node's clock dates them after it. A margin would hide the first calls after each prune;
- in calls to generations that are still kept, when the history of 100 rolls over or has filled up again.

**Cost.** With export on, a node reads once from a shard's leader for each generation that it has calls of. Spans of calls with no generation lose their path.
A read of a pruned service's records asks every shard for the trail, back to the oldest record and for 10,000 entries at most. If one is down, the paths are `[unknown]`.

**Tests.** `no_record_or_span_shows_a_secret_in_its_path` and `no_record_or_span_shows_a_secret_whose_generations_are_pruned`.
`a_prune_reveals_no_former_secret_that_a_client_went_on_sending` was an expected failure, and `no_record_shows_a_former_secret_that_is_sent_after_its_prune` is one.
