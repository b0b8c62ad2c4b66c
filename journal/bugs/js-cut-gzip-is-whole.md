# JavaScript took a cut gzip for whole

**Found by** an independent audit of clients and connectors. Half a gzip file through `DecompressionStream` gave 200 with half the data.

**Cause.** The engine ignores what zlib returns. It only throws at the end, if input was left unread. So it misses data that is cut short, and a fault that
shows in the very last byte, such as a wrong checksum of the `deflate` format. No host can see this: the guest closes a stream.

**Fix.** `guard.js` wraps `DecompressionStream`, and checks the end: gzip's length, and zlib's Adler-32. Raw blocks have no trailer, so a twin decompresses
them with one byte more. The engine leaves that byte unread, and throws, only if the last block had ended.

**Wrong guesses.** We first thought that the guard would have to parse the format. Then that the twin would do for all three formats, but it takes a fault
in the last byte for the end. That remains for raw blocks, which promise no check of their content.

**Cost.** Raw blocks are decompressed twice, and the checksum of `deflate` is added up in JavaScript. Not timed. The bare engine is as it was.

**Tests.** Three cases of `javascript::torpors_engine_has_none_of_the_faults`, which try every cut and every byte of the trailer. The same cases are expected failures without the guard.
