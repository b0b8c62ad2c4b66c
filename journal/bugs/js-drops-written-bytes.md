# JavaScript dropped bytes that were written, and passed a short body for whole

**Found by** testers of Workers and of sockets.

**How it showed.**

- `write` and then `destroy` on a socket of `node:net` sent nothing. `close()` of `cloudflare:sockets` sent only the first of the queued writes, with what its buffer held by then.
- An answer of `node:http` that ended before its `Content-Length` reached the client as a whole 200.
- A server of `node:http` saw `Transfer-Encoding: chunked` on a request with no body, so Fastify refused each plain DELETE. A GET lost its body, and a query was escaped anew.
- A text message of a WebSocket lost a leading U+FEFF.
- Version 3 of `postgres` never connected over TLS, as `startTls` ended the plain socket at once.

**Cause.** A write reached the host only after two promises. A Worker's socket knew only the write that its stream had begun.
The engine drops a `Content-Length`, since that is often copied from another response, and `node:http` was built on a `Request`, which has a body by its method.

**Fix.** What fits is written at once, as in Node. A Worker's socket copies and queues each chunk as it is given, and `close` waits for all.
A body of `node:http`, in either direction, fails if it ends before its stated length, and otherwise keeps that length. The server gets the body and the query that were sent. Its path stays the resolved one, so that it is the one that a check in front of it has seen.

**Cost.** A Worker's socket copies each chunk once more.

**Tests.** `bodies::node_connections::a_socket_that_is_closed_sends_what_was_written_before`, `bodies::node_servers`, and `sockets::javascript::files_on_the_same_route_take_no_handshake_and_pass_on_nothing_forged`.
