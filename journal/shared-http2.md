# One request must not end a shared HTTP/2 connection

## The problem

A proxy that carries many clients on one HTTP/2 connection passes on what they send. One cookie with a control character ended the connection, and with
it ten of another tenant's ten running calls. So did the 1,025th URL with a `"` in its query, however long the connection had lived.

Reading `h2` 0.4.21 showed more faults of one stream that it charges to the connection:

| Fault | Why it ends the connection |
|---|---|
| A name or value that `http` cannot represent, a path that is not UTF-8, a bad method, an unknown pseudo-header | The HPACK decoder stops there, and its table is then out of step |
| A forbidden field, in a head of several frames | The stream is reset at the first frame, so the next is an unexpected `CONTINUATION` |
| A head of over 128 KiB, or one that expands to over 384 KiB | Limits against floods |
| 1,024 resets, or 100 empty `DATA` frames beyond each stream's allowance | Counts that never fall |

## Options

| Option | Verdict |
|---|---|
| Warn against shared connections | No fix |
| Patch `h2` | The right place, but it means carrying a fork |
| Announce a table of size zero, and check each field alone | A client may use the table until it has seen the setting, and every head grows |
| Overwrite bad bytes in place, keeping their length | It needs the same decoder, does nothing for large heads, and leaves a marker in hyper's table |
| **Decode heads before hyper, and give it plain ones** | Chosen. Hyper's table stays empty, so any head can be replaced by a stand-in that fails only its stream. |

No library's decoder would do. `h2`'s is private. `loona-hpack` builds its Huffman table anew for each string. `httlib-hpack`'s moves the rest of the block
for each field, which is quadratic. So `edge/hpack.rs` reads the five representations itself, and takes the table and the Huffman code from `httlib`.
These verdicts are from reading, and none was timed.

## What replaces the limit on resets

The limit also bounded memory. Without it, a client that provokes resets and reads none made the node queue millions. Now every frame that is read while the
socket is full counts toward the connection's backlog, which stops the reading. And hyper remembers up to 8,192 reset streams in a table that never shrinks,
so the resets that it writes count too (`edge/resets.rs`), at an estimated 512 bytes each. Each has a test that fails without it.

A graceful `GOAWAY` near the limit was the alternative. It needs the same count, and a client can ignore it.

## Small frames

The first fix missed one count. `h2` charges each `DATA` frame of under 256 bytes that is not its stream's last to a budget, and refunds it when the frame is read. A frame
of a stream that it has reset is never read. So the 2,057th faulty request with a small chunked body ended the connection. Through HAProxy, 8,000 of those cost another tenant 24 of 88 calls.

| Option | Verdict |
|---|---|
| Raise the budget | Hyper has no setting for it. It follows the connection's window, which bounds memory. |
| Drop the frames of reset streams | The first comes with its head, before the reset is known. And only `h2` can give their window back. |
| A graceful `GOAWAY` near the limit | One request can still spend it all, and some clients fail their running calls on any `GOAWAY`. |
| Join small frames until they are large or last | A slow upload then shows no progress, and claims no memory. A test of stalled transfers failed. |
| **Join them only until hyper has written its resets** | Chosen (`edge/small_frames.rs`). Those of a reset stream are then marked as last, which costs nothing. The others are one poll late, or [20 ms beside a download](bugs/small-messages-are-held-back.md). |

## Padding

Padded `DATA` frames passed as they were, so 100 that held only padding ended a connection. Padding counts toward the client's windows, so it cannot just be dropped.

| Option | Verdict |
|---|---|
| Move the padding onto later frames | A frame takes 256 bytes of it at most, and a stream that sends only padding has no later frame. Not built. |
| **Strip it, and write the refunds ourselves** | Chosen (`edge/padding.rs`). They go out between two of hyper's frames. |

## What is left

- A head of over 43,690 frames ends its connection. No other frame may come until a head ends, so any design needs a limit. [Long heads and late trailers](bugs/long-head-ends-shared-connection.md) end none.
- Connections with running calls are evicted for [their past resets](bugs/past-resets-evict-running-calls.md) if they fill the listener by themselves.
  Only a close frees that memory. If they stayed until their calls ended, a few clients could shut the listener for 15 minutes.
