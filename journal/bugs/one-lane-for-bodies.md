# One tenant's bodies held up another's between two nodes, and could end all their calls

**Found by** the [rebuild](../not-taken/README.md), where another tenant's 64 KiB took 45 ms in place of 3.5 beside bodies of 8 MiB.

**Cause.** The lane for bodies was first in, first out. When its queue was full, an envelope was dropped, which counts as a broken link. So every call
between the two nodes got `lease_lost`, whoever had filled the queue.

**Fix.** Each body has its own envelope, and waits in its tenant's line. The line that has sent the fewest bytes goes next. A tenant's bodies leave room for others', and one that
does not fit is shed: a request goes on without its body and is refused by its holder, and a response becomes `response_too_large`. A request is also shed once it has waited
for half of its time, or for a second.

**What nearly failed.** The receiver told an envelope's lane from its first message, so a shed one would have counted among the small calls' sequence numbers. An envelope now
names its lane. The receiver also refuses a dispatch that was overtaken, so the sender hands out sequence numbers in the order of sending.

**Cost.** One byte in each envelope, and one hash of the tenant's name for each call.

**Left.** A body is not cut into pieces, so it can wait for one body of each other tenant. A response that is shed is lost after its guest ran. Bodies have since come to go [in pieces, on credit](../large-bodies.md), which ended both.

**Tests.** Those in `server/src/links/tests/bodies.rs`.
