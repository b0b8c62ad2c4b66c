# A test of crowded listeners failed once in thousands of runs

**Found by** a run of the server's tests on a very busy machine. A post among stalled uploads did not get its answer. The test did not print what it got, and 5,000 more runs passed, some with pauses of the process.

**Cause.** The test's, as far as we can show. Its listener has 32 places, so a tenant may have two connections while others fill the rest. One was the upload that moves.
The other is the last post's, until the node sees its client close. With each close held back for 3 ms, the same line failed in every run.

**Fix.** Each post has a tenant of its own, and the test then passes with those late closes. It prints the answer if it fails.

**Test.** `connections_that_keep_the_node_waiting_make_room_and_an_upload_that_moves_stays`.
