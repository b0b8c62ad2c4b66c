# A stopping node cut the end off a slow download

**Found by** a tester of streams. It showed over TLS and over HTTP/2.

**Cause.** A connection counted as idle once its last byte was in a buffer of ours.

**Fix.** It is idle only when those are flushed.

**Tests.** `streams::a_stopping_node_waits_for_the_ends_of_answers_that_it_still_buffers`.
