# A job whose response was over 16 MiB was repeated until it was dead

**Found by** a tester of jobs. A streaming service answered a call with 20 MB. As a job, the same request did its work three times, and died of `response_too_large`.

**Cause.** An attempt does not stream, so its cell host collected the whole body, which the node then dropped.

**Fix.** The host knows the call's kind, and keeps only the first 160 bytes for an attempt or a firing. It still checks the body's length against its header.

**Test.** `a_response_of_any_size_ends_its_job`.
