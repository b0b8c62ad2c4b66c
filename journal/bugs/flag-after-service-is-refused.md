# A flag between the service and the key was a usage error

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** `kv get shop --store cache greeting` exited 2, as did six other verbs with an optional first word.

**Cause.** The parser takes such a word for the last one if a flag follows it.

**Fix.** One pass counts the words, for all such verbs (`cli/src/words.rs`).

**Test.** `flags_may_stand_between_the_service_and_the_key`.
