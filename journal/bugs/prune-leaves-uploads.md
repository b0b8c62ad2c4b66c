# A prune of a large site left old uploads, and reported success

**Found by** an independent audit.

**How it showed.** With 100 generations of 330 parts, 18 old listings stayed, and a removed file could still be read back.

**Cause.** One entry does a bounded amount of work, and nothing sent another.

**Fix.** The entry's answer says that more is left, and the node prunes again before it answers. Answers are not stored, so old entries apply as they did.

**That was not enough.** A tester ran one prune that took over 10 s. The command repeated it, got the first entry's receipt, and exited 0. A service that named over 16,384 uploads got an error, as each entry began at the first.
In format 6 each entry goes on where the last ended, and only the last leaves the receipt. After 10 s the answer says that the prune is unfinished.

**Test.** `a_prune_is_not_done_while_old_listings_are_left` and `a_prune_goes_on_past_any_number_of_named_uploads_and_no_repeat_ends_it_early`.
