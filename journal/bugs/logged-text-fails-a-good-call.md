# Logging the engine's warning failed a good call

**Found by** an independent audit, from a caveat in this journal. `console.error` of the engine's "event loop terminated" line, between two chunks, gave 502.

**Cause.** The write itself was a trap.

**Fix.** The line only marks the call. A further chunk or a wait clears the mark, and a body that ends while it is marked fails.

**Wrong guess.** Marking at the write is not enough: chunks from before it may still be in the body's channel, and would clear the mark. So that write ends the turn first.

**What is left.** A guest that logs this very line, and then closes its stream with no chunk or wait between, does exactly what the engine does.
`javascript::known_issue_a_guest_that_prints_the_engines_warning_as_its_body_ends_fails` is expected to fail.

**Test.** `javascript::javascript_gives_a_whole_body_or_a_failure` (`prints-the-warning-midway`, `stalls`, `timer-throws`).
