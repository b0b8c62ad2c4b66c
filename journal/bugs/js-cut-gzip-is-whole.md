# JavaScript takes a cut gzip for whole

**Found by** an independent tester of clients and connectors. Half a gzip file through `DecompressionStream` gives 200 with half the data.

**Cause.** The engine closes the stream without asking whether the compressed data had ended.

**Open.** The host sees a guest that closes a stream, and the data never passes it in compressed form if it comes from elsewhere. `guard.js` would have to parse the
compressed format itself to find its end. We did not try that.

**Test.** `javascript::known_issue_the_engine_takes_a_cut_gzip_for_whole`, an expected failure.
