# The engine's web APIs misread bodies and starved timers

**Found by** a tester who compared JavaScript with Node.

**How it showed.** A loop of key-value operations let no timer fire. `formData()` cut file names and left base64 undecoded. `fetch` failed on gzip of several members. A generator that used its buffer again read as its last chunk. `NumberFormat` rounded `"+123…"`. `increment` stored a large sum and then threw.

**Cause.** What the host did at once gave a settled promise, so the loop never got a turn. The others were too narrow readings of their formats.

**Fix.** After such a step, `fairly` gives the loop a turn if anything waits and it has not polled for 2 ms. The readers take those forms or throw. A sum beyond 2⁵³ is a bigint.

**Tried, and wrong guesses.** To refuse a large sum before it is stored would need a new operation in the log.

**Cost.** A reading of the clock for each step while a timer or a request waits.

**Test.** Cases in `fetch.txt`, `messages.txt` and `locales.txt`, and `STORING`, in `javascript_answers_as_node_does_or_throws`.
