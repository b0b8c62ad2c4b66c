# A secret in a call's path was shown and exported

**Found by** an independent tester of tenants and domains.

**How it showed.** A webhook at `/hook/VALUE` had that value in `torpor requests` and in its span.

**Cause.** The entry records the path, and only the cell host had a mask.

**Fix.** Both places where a record leaves the cluster read the service's history, and hide its present and former secrets, also where they are percent-encoded or cut (`server/src/path_masks.rs`). A path that cannot be checked is not shown.

**Not taken.** The holder could return a masked path with its reply. That misses refusals, replays and calls whose clients left, and adds work to each call.

**First try.** It read one page of the history, and masked before it decoded. A new tester found a secret beyond that page, one that a secret `0` unmasked by breaking `%20`, and a forged row by `%0A`.

**After a prune** the mask knew only the generations that were left, so an old record showed its secret. A record is now `[unknown]` if its generation is older than all that the mask has read. One with no generation goes by its time.

**That was not enough.** Clients go on sending a former secret to later generations. The second try hid every record from before the last prune, by the audit trail.
It missed calls after the prune, spans, and a history that rolls over. All had one cause: once no generation had the secret, nothing was left to compare a path with.

**The fix** keeps a *fingerprint* of each secret that leaves the history, in one row for the service (`model/src/secret/fingerprints.rs`). A sealed value starts with a keyed hash of itself, so `apply` needs no key:
it keeps 8 bytes of that hash, the name and the length. The mask hashes each part of a path that has such a length. The search of the audit trail is gone.

| Option | Against it |
|---|---|
| Keep the sealed values | It needs no second kind of search. But a prune would no longer destroy a value, and keys of 3 KB would soon fill any bound. |
| Hide all paths of a shortened history | A service with over 100 deploys would never show a path again. |
| **Fingerprints** | A search costs a hash for each place and each length. A fingerprint matches a whole value, with or without its line ending, and not one line of it. |

Both bounds fail closed. A path that would take over 2,048 hashes is `[unknown]`. Once the row has 64 KiB, or about 8,000 values, so is any path that could hold a value which found no room.
A path that was cut loses as much of its end as the longest former secret has bytes.

**What cannot be mended.** A secret that left the history under 0.5.0 has left nothing behind.

**Cost.** With export on, a node reads from a shard's leader for each generation that it has calls of: once, or twice if the history is shortened. Spans of calls with no generation lose their path.

**Tests.** `no_record_or_span_shows_a_secret_in_its_path`, `no_record_or_span_shows_a_secret_whose_generations_are_pruned`,
`a_prune_reveals_no_former_secret_that_a_client_went_on_sending` and `no_record_or_span_shows_a_secret_that_is_sent_after_it_has_left_the_history`.
