# When a response is whole, and what follows it

**Problem.** Real guests on real processes showed four wrong answers. A 0.3 guest that read 4 of 10 bytes and passed the stream on sent none of the rest,
with 200. Hono's `trimTrailingSlash` got 502. A JavaScript stream that threw gave 200 and half a body. And `waitUntil(fetch(…))` delivered 0 of 40.

## A body that is passed on

Wasmtime 48 unwraps its own body streams in `response.new` and `request.new`, and drops what they had buffered. Even a read of no bytes buffers the whole body.

| Option | |
|---|---|
| Patch Wasmtime | A fork to keep up |
| Relay in `new` | Costs every response, though few hold an incoming stream |
| **Relay in `consume-body`** | Costs only guests that read a body, and not those that run directly. One more copy, through a channel of one 64 KiB chunk. |

Unwrapping also threw the guest's trailers away, so a body that it had marked as broken counted as whole. The direct path had copied that, and both now heed them.

## Lengths

Wasmtime checks `content-length` itself. In 0.2 it aborts the body, so the host cannot tell a body that is rightly empty from one whose first write was too
long, and a guest that unwraps `finish` traps. So Wasmtime no longer sees a response's headers, and the collector alone judges. That also took the
length rules out of the direct 0.3 path.

We still fail an opened, empty body with a 2xx status and a length, because that is how a lost download looks.

## JavaScript's broken streams

StarlingMonkey finishes the body when its stream throws, gives a string, never ends, or when a timer throws. All four gave 200 and half a body.

| Option | |
|---|---|
| Wrap each response's stream in the template | Misses deployed services and other builds, and the last two cases, in which no JavaScript runs any more |
| Buffer each response in the template | Misses the same services, copies every body, and rules out streaming |
| **Trap at the engine's warning** | Covers all four, and uploads, in every guest with this engine. It depends on three strings. |

Only the last was built. A test runs each case on the real engine, and another holds the template and the examples to that engine's version.

At first the warning counted at any time, and `console.error` with the same words failed the call. It now counts only while a response or a request is
under way. A guest that logs a client's exact text at such a time can still be made to fail that call, as the client can with a short deadline.

Python and Go trap by themselves. But Python's `with stream:` closes a 0.3 stream just before it traps, so "closed, with trailers" must not mean
"whole" at once. It does if the trailers come last, which no unwinding does. Otherwise the host waits for the end of the callback.

## Work after the response

The response leaves at the end of the turn that completed it, unless the guest has returned by then. So there is no timer and no threshold: a plain call
is still one report, and a guest that computes on delays its answer by a slice or two. A slice that happens to end between the two costs one more report.

We expected that the JavaScript engine would finish a body only once `waitUntil` was done, as its source suggested. The pinned version finishes it at once:
2 ms, with 1 s of work pending. So a body that has reached its declared length need not count as complete.

A request that the guest does not wait for is called off when it returns, as dropping its store does in Wasmtime. Waiting for it would keep a cell for
requests that guests drop on purpose, such as the loser of a race with a timer. The log says how many there were.
