# Refusing large bodies

## The problem

64 clients each sent a two-core node 1 MiB over HTTP/1.1, and sent again as soon as they had an answer. `14d1862` answered 354 to 412 calls a second, and `ced1df6c` only 58 to 72.
The release refused under 200 a second, and the new build 7,600 to 10,300.

[The door](door.md) refuses a call before its body is read, which we took to be cheap. But the body must still be read and discarded, or a client that is sending would lose its answer.
So a quicker refusal only brought the next mebibyte sooner, and the node's one call thread spent its time on those.

## Options

```sh
torpor-bench versus guests/probe.wasm:/echo --cores 2 --body-bytes 1048576 --clients 32 --seconds 2
```

Release builds on an idle 32-core AMD EPYC virtual machine, in three alternating runs. The last four rows are one build of `ced1df6c`, which took its delay from the environment.

| Option | Successes a second | Their p99, ms | Refusals a second |
|---|---|---|---|
| `14d1862` | 308, 335, 310 | 146, 145, 150 | 240, 260, 280 |
| Refuse at once (before) | 62, 101, 88 | 167, 232, 152 | 8,400, 7,800, 9,400 |
| A call that gets no seat or no room is refused after 30 ms | 312, 321, 323 | 34, 34, 47 | 1,770, 1,750, 1,750 |
| **After 80 ms** (chosen) | 376, 362, 388 | 37, 31, 32 | 720, 730, 730 |
| Any refusal with an unread body waits 80 ms, also the core's | 340, 356, 360 | 30, 29, 32 | 730, 730, 720 |

80 ms is within the 100 that a call [may wait at its entry](../docs/promises.md#how-long-a-call-waits). A smaller body waits in proportion, and one of up to 16 KiB not at all.
No call waits for more than half of the time that it has left.

On a machine that was full of builds, the clients could not send fast enough, and neither the loss nor the gain showed.

## What it costs

- Such a refusal comes up to 80 ms later, which is over the target of 50 ms for refusals.
- Each connection can still make the node discard about 13 MB a second, and more with bodies over 1 MiB. By that rate, 700 connections would bring the loss back.
- HTTP/2 has no delay, since an unread body would hold up its connection's other streams. Nor has a body of unknown length. We measured neither.
