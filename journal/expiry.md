# Keys that expire: hidden by the leader's clock, and gone once the log says so

## The problem

Sessions and rate limits need keys that end. A Worker's KV kept its expiry inside the value, so an expired key was hidden and never removed. Indexes need a listing by prefix, and
several writes under one condition. `wasi:keyvalue` has none of the three.

## Decisions

Only the chosen options were built, so the others rest on reasoning.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a guest asks | By HTTP to `stores.self.torpor.internal`, with the control API's own parser | An interface of our own needs code in the linker, the direct path, the snapshot's stubs and both engines, and bindings for each language |
| The clock | The wall time that a quorum has reached, as for delays | The group's clock stands still while the cluster is down, so sessions would outlive an outage or a restore |
| When a key is gone | When an operation's time has passed it, and the log says so before any answer | Hiding it by the leader's clock alone lets it come back under the next leader. Waiting for its removal shows it for seconds when a million expire together. |
| Who removes it | The leader, in its visits for jobs, by the same row in the index | A second index and timer would repeat all that one does for splits, moves and elections |
| Where the expiry lies | In two rows of its own, and in the account a mark that the service has any | A head on each value needs a migration. With the mark, a service without such keys reads no further row. |
| A leader that has heard too few clocks | It refuses only the operations that meet a key which may have expired | Holding all operations back makes plain data depend on clocks. Answering shows a stale session just after a long outage. |
| A failed condition | 200, with `committed: false` | An error would leave no receipt for its client's key, so a late repeat could commit after the client was told that it had failed |

## The mark of what is gone

One entry removes up to 1,024 keys or 4 MiB. For the rest it leaves a time in the account, up to which keys count as gone. That time must not last: clocks that were a year ahead
for a moment would make each new key expire at once. So it is cleared with the last of those keys, and while it is set the service is due at once, whatever the clocks say.

That left the seconds of the removal itself. On three real nodes, 200,000 keys expired under clocks that were an hour ahead, and the clocks went back. A key that was then set for ten minutes got its 200, and was gone at once.
Now such a write gets `shard_unavailable` until the mark is cleared. Within a second of the mark it is taken as before, as a healthy leader may date a write just before the entry that it follows.

Limiting the mark to the keys that existed when it was set would refuse nothing. But it takes a mark for each step of the clocks, and a removal that passes over live keys.

## Freed bytes are told exactly

A write's sender reports its growth to the byte, and a leader reports in steps of 64 KiB. Keys that senders add and the leader removes would so have raised the tenant's account
without end, each time that their sum stayed under one step. The leader tells what expiry frees as it is.

## In the simulator

Five planted bugs are caught within 20 seeds each. A sixth was not caught in 100 s of seeds, and was removed: a write takes a key for expired, and the log does not say so. It shows only if a clock
goes back before the leader's next visit. A unit test of the state covers it.

## What it costs

- A key with an expiry is three rows, and counts its name and 64 bytes three times.
- A read that meets an expired key within two seconds of its end takes one commit.
- Each write's entry has seven more bytes, for the time.
