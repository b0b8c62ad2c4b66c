# Large bodies between nodes

## The problem

[Streams](streams.md) had credit, but a whole request was still one message of up to 16 MiB. So were a key's response, and any other of up to 128 KiB. That needed four rules.

- A body could outlast its fence on a slow link, so its receiver asked for a later one.
- The driver kept a line for each tenant, and renumbered envelopes so that no message passed its own dispatch. The simulator saw none of that.
- A full line dropped bodies, also responses of guests that had run.
- Another tenant's body waited behind a whole 16 MiB.

## Options

| Option | Verdict |
|---|---|
| Stream every large request from the edge to its cell | Not built. A key's fingerprint needs the whole body first, and a holder must be able to send the call back. |
| Offer the body, wait for credit, send it, and then send its message | Not built. It costs two round trips. |
| **Standing credit for each link, and the body ahead of its message** | Chosen. It costs one round trip. |

The core keeps at most 2 MiB on its way to a peer, and tenants take turns in pieces of 128 KiB. The frames of streams take the same turns.
A dispatch or a result is made once its body has arrived. Its fence is then fresh, and it takes the lane of all other calls.
A response waits at its holder for as long as its call lasts. While a tenant's pile up, its new calls from that entry are refused.

## What it costs

The receiver copies each piece into the whole body, within a turn of the core. One message needed no copy.

Responses of 16 to 128 KiB are common, and a round trip and two envelopes are much for them. So such a response stays in its result if its link has credit,
and has carried a body at 4 MB/s or more within 10 s. If that link then stalls for longer than a lease, the call gets `lease_lost`, as a small one does.

On loopback the change is within the noise. These are medians of echoes through ten entries, most of them forwarded, on four cores of a busy machine. The builds took turns.

| Milliseconds | Before | After |
|---|---|---|
| 32 KiB | 2.5, 2.5, 2.2 | 3.8, 2.3, 1.9 |
| 1 MiB | 6.1, 5.6, 6.0 | 6.6, 5.8, 4.4 |
| 16 MiB | 48, 55, 44 | 59, 44, 36 |

Other changes lie between those builds. We have not measured it between machines, where the round trip costs more, nor what the rule for small responses saves.
