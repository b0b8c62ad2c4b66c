# Serving HTTP/2 with `h2`, and not through hyper

**The problem.** Hyper owns a stream's window, and the order of its frames. It sent no `100 Continue`, opened the window for every frame that we took from it, and could reset a stream only if its task was dropped.
Three known bugs came from that, and a thread-local variable carried each answer to its task.

**The change.** A connection's first bytes, or ALPN, choose the version once. Hyper serves HTTP/1. `edge/http2.rs` has the loop that accepts streams and each stream's task, and `edge/incoming.rs` a request's body.
The lobby of a switch still uses hyper for both versions, as it only refuses.

| Bug | What mends it |
|---|---|
| [No invitation](bugs/http2-upload-is-not-invited.md) | `send_informational` |
| [Tiny frames end a connection](bugs/admitted-upload-is-cut-for-room.md) | Taking frames and opening the window are two steps |
| [New settings hold up other streams](bugs/small-messages-are-held-back.md) | The writer. We had blamed hyper, but it is `h2` that answers before it reads on. |

## What `h2` cannot do

The plan was to delete [the screen](shared-http2.md) too, which decodes every head before `h2` does. Reading `h2` 0.4.21 showed that this needs a fork, so the screen stays.

| Needed | In `h2` |
|---|---|
| A bad field fails only its stream | Its decoder stops there, and ends the connection |
| [A refusal for a few microseconds](cheap-refusals.md) | It builds the request and the stream first |
| Small frames of reset streams cost nothing | They spend `data_frame_budget` for good. Without a budget, a frame of one byte holds some hundred. |
| A stream's window starts small, and grows with room | It can shrink and grow back, but never beyond the first window, which is one setting for all streams |

So an upload of unknown length can still be cut. Two ways were thought through, and neither was built. The screen could own all windows, which adds to the parser that should go.
Or a connection could start with 64 KiB, claim that for each upload, and change its setting only once all its uploads have room for more. A balancer's shared connection would then change it all the time.

## Conformance

Of the 147 cases of `h2spec --strict`, three failed before.

| Case | Cause |
|---|---|
| A stream that depends on itself | The screen dropped priorities unread |
| A connection's window beyond 2^31 - 1 | The screen ended the connection with the wrong code |
| An invalid preface | It was answered as HTTP/1. That is still so without TLS, where one port takes both versions. |

Now all 147 pass over TLS, and 146 without. One more fails in a quarter of the runs, before and after: it overflows the window of a stream that our 404 may have ended already. The suite was run by hand.
A client of our own confirmed the cause: an open stream was reset in 60 tries of 60, and one whose answer had ended in none of 20.

## What it costs

The node's own process, under `h2load`, in three alternating runs of development builds on a very busy machine. No difference shows through the noise. Early refusals never reach `h2`.

| CPU for each request | Through hyper | With `h2` |
|---|---|---|
| A small call | 76, 40 and 71 µs | 77, 66 and 57 µs |
| An unknown service | 26, 16 and 26 µs | 28, 25 and 25 µs |
| A flood, of which 95% are refused | 7.3, 4.7 and 5.5 µs | 5.3, 6.5 and 5.4 µs |
