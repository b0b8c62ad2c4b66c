# An outbound request with no path, or a left-over length, was rejected

**Found by** an independent audit of clients and connectors. A request with no path got `HTTP-protocol-error`. One with no body and a client's
`content-length` failed too.

**Cause.** Wasmtime checks both before our hook sees the request.

**Fix.** `handle` and `send` give a request with no path `/`. In 0.2, a request whose body was never opened loses its `content-length`.

**Not changed.** A body that differs from the guest's own `content-length` still fails. WASI asks for that, and it catches uploads that end early. In 0.3 Wasmtime does
not show whether a request has a body. The documents now say to remove the header.

**Test.** `outbound::a_request_needs_no_path_and_may_hold_no_password`.
