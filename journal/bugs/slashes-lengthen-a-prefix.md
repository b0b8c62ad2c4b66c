# Final slashes made a prefix beat a longer one

**Found by** an independent audit of the clients. With the routes `/a///` and `/a/b`, calls of `/a/b` went to the first.

**Cause.** Final slashes were left out for matching, and counted for the length.

**Fix.** They are left out for both.

**Cost.** None.

**Test.** `the_longest_prefix_of_whole_segments_wins` in the model.
