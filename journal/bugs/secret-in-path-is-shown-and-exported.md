# A secret in a call's path was shown and exported (partly open)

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

**A secret with escapes of its own,** such as `a%2Bb`, is sent as it is. The path as sent was searched only if nothing was hidden in the decoded one. So it showed beside another secret, and in every cut path. Now both are always searched.

**The search held up other tenants.** We had taken 2,048 hashes for under a millisecond. With 22 former secrets of 100 bytes, a path of 190 with an escape took 5.8 ms on a busy machine.
A read of 958 such records kept the thread for control requests for 5.6 s, and the export has one thread too. A read now yields after each path. An export gives each tenant 250 ms of CPU in a request, and its other paths are `[unknown]`.

**Other forms** showed once a secret had left the history: one line of it, the value without its outer spaces, or with its escapes decoded. `apply` has no key to hash those, so the node that seals a value now appends their hashes to it (`secret/forms.rs`).
Adding them to the service's row at once would have made present secrets costly to search for. A change's receipt and an image's name leave them out, so both stay as 0.5.0 made them.

**`tenant restore`** brought back only the newest generation. It now sends the backup's fingerprints along, and those of its earlier generations. Under another name they keep the name for which they were sealed.

**Open.** A secret that has left the history still shows in these cases, as nothing that could find it was kept.

| Case | Expected failure |
|---|---|
| It left under 0.5.0. If 0.5.0 only sealed it, its other forms show. | `a_secret_that_0_5_pruned_can_be_found_in_a_path` |
| Its tenant is restored into a cluster with another `secrets.key`. Those of the backup's history could be opened and sealed again, which is not built. | None |

**Cost.** With export on, a node reads from a shard's leader for each generation that it has calls of: once, or twice if the history is shortened. Spans of calls with no generation lose their path.

**Tests.** `no_record_or_span_shows_a_secret_in_its_path`, `no_record_or_span_shows_a_secret_whose_generations_are_pruned`,
`a_prune_reveals_no_former_secret_that_a_client_went_on_sending`, `no_record_or_span_shows_a_secret_that_is_sent_after_it_has_left_the_history`,
`a_former_secret_with_escapes_is_hidden_beside_another_and_in_a_cut_path` and `a_long_search_for_former_secrets_holds_up_no_other_request_or_span`.
