# The next upload hid that the newest pack was cut short

**Found by** a tester of the fixes for collection. The node stayed ready with half of its files, and replacing the other disk lost them.

**Cause.** The writer went on at its old position, which made the file long again, with a hole. Only lengths are compared.

**Fix.** It begins a new pack if the newest has not the length that it should have. That costs one `fstat` for each batch.

**Test.** `the_next_upload_does_not_hide_that_the_newest_pack_was_cut`, which failed without the fix.
