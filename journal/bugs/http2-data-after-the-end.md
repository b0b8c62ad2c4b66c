# HTTP/2 data after a request's end joined its body, or ended the connection

**Found by** a tester of clients.

**Cause.** The screen joined a late frame to bytes that it held behind their trailers, and otherwise passed it to `h2`, which takes it for a fault of the whole connection.
`h2` does the same for a stream's window update of 0, and drops oversized trailers, and pseudo-headers in them, in silence.

**Fix.** The screen has `h2` reset the stream in each case. It drops late data, and refunds its window.

**Test.** `a_frame_that_its_stream_may_not_have_fails_only_that_stream`.
