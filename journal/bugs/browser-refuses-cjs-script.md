# Browsers refused a static `.cjs` script

**Found by** an independent tester of the outside interfaces.

**How it showed.** It was served as `application/octet-stream`, with `nosniff`.

**Cause.** The library's table lacks the extension.

**Fix.** It is served as `text/javascript`.

**Cost.** None.

**Test.** A case in the table of types in `files/src/tests.rs`.
