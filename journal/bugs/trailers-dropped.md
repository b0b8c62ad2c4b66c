# Trailers were dropped with no sign

**Found by** an independent audit, from a caveat in the documents. A response with `grpc-status: 13` as a trailer came as a plain 200.

**Cause.** Messages have no place for trailers. Carrying them would be a new feature.

**Fix.** The service's log has a line when a guest's trailers are not empty, on all four paths.

**Test.** `after::trailers_that_are_dropped_are_logged`.
