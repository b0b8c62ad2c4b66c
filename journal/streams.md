# Bodies as streams

## The problem

Every body was one message of up to 16 MiB. That ruled out server-sent events, gRPC and large files. It also meant that a response's size became known
only when it arrived, after its guest had run. The node guessed it from the service's largest so far, and lost the response when the guess was wrong.

## One transport

A body can pass a client's connection, a peer link and a cell host's socket. It may end at another guest, or at an outbound connection.

| Option | Verdict |
|---|---|
| Credit for each hop | Every node needs a queue for each stream, and so does the core |
| **Credit from the reader to the writer** | Chosen. The core passes frames on and keeps nothing. The reader reserves memory before it gives credit, so bytes under way always have room. |

So one `Reader` and one `Writer` (`model/stream/`) serve the edge, the cell host, outbound connections and the simulator.
Frames carry their offset, so a frame that a broken link lost breaks the stream. Nothing is sent twice.

The first 2 KiB need no credit, and a complete body of up to 16 KiB travels with its head. So a small call is still one message each way, also in a service that streams.
To tell a small response from the start of a stream, the host holds the head for eight more turns of its guest. A timer would delay every first event.
Holding it for one turn failed: a 0.3 guest yields between its head and its body, so some small responses left as streams.

## Fences

A whole response is checked once against its fence. A stream outlives any fence, so the holder sends later ones along with the pieces, and the reader checks before each.
A stream whose lease had a gap cannot go on, as its successor may have served meanwhile.

An outbound request had a fence only for its head at first. With their entry cut off, 1 of 120 guests completed its request after its client had `lease_lost`.
The outbound connection's reader now asks for fences too, and gets those of any other effect.

The end of a body is the call's result, and never the guest's last frame. Otherwise a guest that traps after it has closed its body would look successful.
A client takes the last byte of a declared length for the end, so that byte waits too.

## Whole bodies

A whole response of over 128 KiB is now announced by its length, and stays in its cell until the entry has room. That removed the guess and the lost responses.

Whole requests, and the bodies of calls with keys, use [the credit of their link](large-bodies.md).

## Measurements

`torpor-bench streams --node-cores 6 bulk` ran three times on `276e9253`, on a quiet AMD EPYC.

| 1 GiB | HTTP/1.1, GB/s | HTTP/2, GB/s | The node's growth, at most |
|---|---|---|---|
| Download | 1.40 to 2.25 | 0.87 to 1.03 | 5.0 MiB as its first transfer, and 0.8 MiB later |
| Upload | 1.54 to 1.93 | 1.09 to 1.55 | 3.3 MiB |
| Both at once | 0.63 to 0.79 | 0.59 to 0.67 | 11.6 MiB |

The target is 1 GB/s each way in under 4 MiB. One download over HTTP/2 missed the speed, and every echo did, as one call thread and one cell host carry both of its directions.
The first download and the first echo missed the memory. Credit and rings explain about 2 MiB for each direction. We take the rest for what the allocator keeps, but have not traced it.

A guest relayed a server's events on ten nodes, behind HAProxy. Each was 211 ms late at p99, because HAProxy lets the kernel wait for more of a body.
With `option http-no-delay` it was 2.0 to 2.4 ms, from four different entries.

A whole echo of 16 MiB took 26 to 33 ms, and 39 to 43 ms on release `14d1862`, in four turns on a busy machine without LTO. With `streaming = true` it took 22 to 31 ms.
**Half the release's time is missed.** A whole body passes five stages one after another, and each copies it: the socket, the ring, the guest, the ring and the socket.

## What streams cost a small call

We compared `174412f7` with `b1c53275`, which added them, with `torpor-bench versus` on one core and without LTO. Run in turn on a busy machine, the same build
varied by half. Run at once on the same core, so that both meet the same noise, they can be told apart.

| Eight pairs each | More CPU for a call, median | Range |
|---|---|---|
| `examples/hello` | 2.8% | 0.6 to 7.0% |
| `examples/hello-p3` | 2.4% | -0.7 to 3.2% |

**The target of 2% is missed.** A profile shows no single cause. The edge grew most, by about a third of a percent of the program's samples.

## What did not make bodies faster

| Attempt | Result, in turns with the build before it |
|---|---|
| Wake a ring's reader once for 128 KiB, and not for each 32 KiB | Downloads ran at 1.3 to 2.1 GB/s, against 2.3 to 2.4. |
| Grow the buffers of a whole body eightfold, and not twofold | An echo of 16 MiB took 30 to 38 ms, against 26 to 33. |

The first limit was in the load tool. Its client passed each piece between threads, and got 1 GB/s from a node that gave `curl` up to 3.
