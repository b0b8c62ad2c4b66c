# A 0.2 guest hung if it wrote a large body before handing over the head

**Found by** an independent audit of guests. Over 128 KiB before `response-outparam.set` or `outgoing-handler.handle` hung until the deadline.

**Cause.** A body's channel held two chunks, and nothing reads it before the head is handed over.

**Fix.** It holds 262,144 writes, which is a whole body in writes of 64 bytes. No bound at all would let one drain stall the host for too long.

**Cost.** What a guest writes in one slice now lies in the channel, and counts toward its memory limit until the slice ends.

**Test.** `uploads::a_body_may_be_written_before_its_head_is_handed_over`.
