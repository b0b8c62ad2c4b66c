# A 2xx that ends by a half-close cuts a streamed upload

**Found by** a tester of the fixes for uploads. The server answered with no length, shut its sending side and read on. The guest got an error, or its log had a line.

**Cause.** Not traced. Probably hyper ends the connection at the end of its input, and drops the unfinished body.

**Open.** No fix was tried. The end of input could be held back from hyper while a request that has a 2xx is unwritten.

**Test.** `early_answers::known_issue_a_2xx_that_ends_by_a_half_close_cuts_a_streamed_upload`.
