# Behind HAProxy, a failed stream looked complete over HTTP/2

**Found by** a tester of earlier reports, on port 80 of Debian 12's HAProxy 2.6.12, in 22 of 22 calls.

**Cause.** That version ends a client's HTTP/2 stream cleanly however the backend's body breaks.

**Fix.** Port 80 looks at the first four bytes, and passes HTTP/2 on as TCP. gRPC there no longer needs a `Trailer` header.

**Not taken.** Turning HTTP/2 off would end gRPC without TLS.

**Cost.** Such a connection goes to any node, so its calls may take the hop. HAProxy's log line has the host in place of the request's line.

**Tests.** `streams::a_stream_stays_broken_behind_haproxy`.
