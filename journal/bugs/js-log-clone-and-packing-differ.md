# Four more differences from Node

**Found by** testers of the clients and of earlier fixes.

**Cause.** `console.log` threw for a proxy of a date, as only one of its steps caught errors. `structuredClone` recursed, and ran out of stack at about 150 levels. A second write to an unread `CompressionStream` never ended, as its queue held one chunk.
Twelve powers of two had extra digits, as our patch went wrong where a candidate ends in 0.

**Fix.** One `try` around each value of a log, a stack of the clone's own, a queue of 32 KiB, and choosing the candidate before its zeros are cut. A first try mended only eight.

**Test.** New cases in guests/web-cases, one of which covers all 2,098 powers.
