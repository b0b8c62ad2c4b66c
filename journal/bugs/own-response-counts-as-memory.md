# A guest's own response counted toward its memory limit

**Found by** a tester of the cell host.

**How it showed.** A 0.2 guest with a limit of 4 MiB that wrote 15 MiB from a small buffer got `memory_exceeded`, if it set its response last or ran on the component runtime.

**Cause.** Only the collector left a body out of the count. Until it took them, the pieces were counted like any other allocation for the guest.

**Fix.** Both runtimes tell the call's count how much of a response waits. The limit leaves out up to one whole body of that, and the host's budget still counts all.

**Cost.** One more load in each check of the limit. On the component runtime, two more atomic additions for each write.

**Test.** `the_calls_own_response_does_not_count_toward_its_limit`.
