# How long an outbound connection is kept

## The problem

A node kept idle connections for 3 s. Against a server with `Keep-Alive: timeout=2` and a round trip of 50 ms, 10 of 30 requests that came 2 s apart
crossed the server's close and failed. Other clients hide this by sending again, but nobody can tell that close from a crash after the server acted.

## Options

| Option | Against |
|---|---|
| Repeat requests with idempotent methods | An invisible repeat, and servers do act on `GET` |
| Keep no connection | A handshake for each request, and a busy tenant runs out of ports |
| Honour `Keep-Alive`, and otherwise keep 3 s | Servers with short timeouts need not name them |
| Honour it, and otherwise assume 1 s | A handshake for requests that are over 0.5 s apart, to servers that name none |

We chose the last, and built no other. A connection expires at half of the timeout less a round trip, counted from the response's head. The end of the body would be
too late: a server's timer can start while a large body is still in the sockets. The start of the request would be safe, but slow servers' connections would never be used twice.

A request that hyper hands back unwritten goes to another connection, which is no repeat.

## Not sent, or maybe sent

Each `error-code` means one of the two. `connection-limit-reached` used to mean both, so an answer that finds no room is now `HTTP-response-body-size`.

In 0.3, Wasmtime's `send` resolves a request's transmission as `ok` whenever the host's hook fails, and the hook has no way to say otherwise. So our `send` takes that
future for itself, and gives Wasmtime a copy of the request.
