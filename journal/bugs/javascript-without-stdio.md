# JavaScript built without stdio answered 200 with half a body

**Found by** an independent audit, from a caveat in the documents. A stream gave a string, and the client got the chunks before it as a success.

**Cause.** The engine's only sign of a broken stream is a line on standard error, which `--disable stdio` removes. No host can tell such a call from a good one.

**Fix.** A deploy and `torpor check` refuse a component that holds the engine's warning and does not import `wasi:cli/stdout`. Services that are deployed go on as they were.

**Wrong guess.** We first looked for `wasi:cli/stderr`. Such a build still imports that, for its adapter's own failures.

**Test.** `javascript::a_build_that_hides_the_engines_warnings_is_refused`.
