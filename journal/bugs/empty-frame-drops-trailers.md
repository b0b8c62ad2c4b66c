# An empty frame before a request's trailers made them vanish

**Found by** a reviewer of the design.

**Cause.** The table of small frames kept an entry with no bytes, which the screen takes for a stream that is reset.

**Fix.** An entry that is empty at a frame's end is released.

**Tests.** `streamed::an_empty_frame_before_a_requests_trailers_loses_none_of_them`.
