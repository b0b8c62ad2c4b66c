# A prune of a large site left old uploads, and reported success

**Found by** an independent audit.

**How it showed.** With 100 generations of 330 parts, 18 old listings stayed, and a removed file could still be read back.

**Cause.** One entry does a bounded amount of work, and nothing sent another.

**Fix.** The entry's answer says that more is left, and the node prunes again before it answers. Answers are not stored, so old entries apply as they did.

**Left.** The first entry stores the receipt. So if the node dies before the last, a repeat with the same key reports success, and the rest waits for another prune or for collection.
A service that names over 16,384 uploads gets an error, as each entry begins at the first. Both need a new command with a cursor.

**Test.** `a_prune_is_not_done_while_old_listings_are_left`.
