# A cursor of the older key-value draft died with its handle

**Found by** an independent audit of clients and connectors. Paging over two calls failed. A cursor from another handle could also give another page with no error.

**Cause.** That draft's cursors are numbers, and ours were indexes into a list in the handle.

**Fix.** The number is a hash of the key at which the next page starts. A handle that does not know it lists the store until it finds that key, and fails if the key is gone.

**Not taken.** The count of keys so far. Deleting listed keys would then skip others, with no error.

**Cost.** A cursor from another handle takes one host call for each earlier page.

**Test.** `drafts::a_cursor_of_the_older_draft_is_good_in_another_call`.
