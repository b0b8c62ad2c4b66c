# A middleware that compresses closed WebSockets, and hid every publish from a stream

**Found by** a tester, with Django's `GZipMiddleware`.

**How it showed.** A message of 200 bytes closed its socket with 1011. A stream was held with `Content-Encoding: gzip`, and its client ignored the plain events after the end of that data, while each publish counted it.

**Cause.** Calls with events carried the client's `Accept-Encoding`, though the node reads their answers. Nothing looked at a held response's `Content-Encoding`.

**Fix.** Those calls accept only `identity`. The node cannot know beforehand which `GET` will be held, so it unpacks a start that has gzip or deflate, up to 1 MiB. Any other encoding fails the call, with a line in the log.
Having our own libraries set `identity` would have missed GRIP's libraries, and services that are not built again.

**Tests.** `a_middleware_that_compresses_spoils_no_socket_and_no_stream` fails on 0.6.0. `a_compressed_start_is_made_plain_or_refused` has the faults.
