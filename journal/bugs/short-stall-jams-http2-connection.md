# One short stall jammed an HTTP/2 connection with uploads for good

**Found by** an independent tester's record of calls under faults.

**How it showed.** After a pause of 60 ms, every later call on the connection failed.

**Cause.** A request that was read late waited for the reader to pass all that was queued. The reader waited for somebody to attend to that request's body.

**Fix.** During that wait, what hyper can buffer of the body counts as its tenant's, and the reader goes on.

**Cost.** A tenant with no room for bodies has such a request refused sooner.

**Test.** `uploads_that_lay_unread_on_one_http2_connection_do_not_wait_for_each_other`.
