# A Python job is done although the memory limit cut its work after the response

**Found by** a tester. An ASGI app answered a job with 200 and then reached `limits.memory`. The job was `done`, with `MemoryError` in the log. In JavaScript it is tried again.

**Cause,** by the tester's reading. The refused growth becomes an exception, which the runtime prints, and the guest ends normally. The host [fails an attempt](job-ends-without-its-work.md) only if its guest ends with an error.
Any other exception after the response does the same, as does a rejected `waitUntil`.

**Open.** The runtimes would have to end an attempt's guest with a failure. There is no test yet.
