# `torpor call` took a stream for another server's answer

**Symptom.** In a new project, which streams, any answer over 16 KiB ended with "is not a Torpor node's" and exit 5. So did a static file over 128 KiB.

**Cause.** The command knew four outcomes, and a stream's head says `streaming`. Every test of streams used an HTTP client of its own.

**Fix.** The command prints each piece as it comes, and exits 0 at a clean end. A broken stream is exit 5 and not 1, as a client cannot tell a failed call from a lost connection.

**Test.** `streams::the_command_prints_a_stream_as_it_comes_and_exits_0_only_at_a_clean_end`.
