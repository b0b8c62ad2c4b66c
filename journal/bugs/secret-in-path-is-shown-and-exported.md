# A secret in a call's path was shown and exported (partly open)

**Found by** an independent tester of tenants and domains.

**How it showed.** A webhook at `/hook/VALUE` had that value in `torpor requests` and in its span.

**Cause.** The entry records the path, and only the cell host had a mask.

**Fix.** Both places where a record leaves the cluster read the service's history, and hide its present and former secrets, also where they are percent-encoded or cut (`server/src/path_masks.rs`). A path that cannot be checked is not shown.

**Not taken.** The holder could return a masked path with its reply. That misses refusals, replays and calls whose clients left, and adds work to each call.

**First try.** It read one page of the history, and masked before it decoded. A new tester found a secret beyond that page, one that a secret `0` unmasked by breaking `%20`, and a forged row by `%0A`.

**After a prune** the mask knew only the generations that were left, so an old record showed its secret. A record is now `[unknown]` if its generation is older than all that the mask has read. One with no generation goes by its time.

**Open.** If a client sends a former secret to a later generation, that is no longer hidden once all generations with the secret are pruned, or are over 1,000 back. Nothing of it is left to compare with.
So a prune reveals it in records that hid it before. To hide all records from before the last prune would mend those, but not later ones.

**Cost.** With export on, a node reads once from a shard's leader for each generation that it has calls of. Spans of calls with no generation lose their path.

**Tests.** `no_record_or_span_shows_a_secret_in_its_path` and `no_record_or_span_shows_a_secret_whose_generations_are_pruned`.
`a_prune_reveals_no_former_secret_that_a_client_went_on_sending` is an expected failure.
