# A peer's damaged records made it deny its sound ones

**Found by** a tester of the operator's tools. A node with a new disk said that it was ready without sites that its peer had whole, and replacing that peer's disk lost them.

**Cause.** A load chose 8 MiB by the index. If all of that proved damaged, its answer was empty, which means that the peer has none of the names.

**Fix.** A load goes on to the next names until it has a record, or has looked at all.

**Test.** `code::tests::a_peer_is_not_denied_sound_code_that_comes_after_a_whole_load_of_damage`, which failed without the fix.
