# Sockets: the node holds them, and a connection is two streams

## The problem

Guests reached the network only by HTTP, so no database driver worked. Wasmtime's `wasi:sockets` opens real sockets in the guest's process.
A cell host must hold none, and could check no fence on one.

## One path for all that leaves

A lookup and a connection are host calls that the core treats as outbound requests. So the claim of a key, the check of the clock, later fences and calling off needed no new rule.
The two planted bugs of uploads therefore apply, and the scenario `connections` catches each with a connection alone. It has two more, for dialling and for lookups.
The bytes are the frames and credit of [streams](streams.md). We built only the chosen option of each table.

### A grant has a name, and a guest connects to an address

| Option | Verdict |
|---|---|
| The host sends the name along, and the node resolves it again | Two lookups for a connection, which can disagree |
| A lookup gives a made-up address, and the node resolves at the connection | It saves a host call. But an unknown name becomes a failed connection, and drivers cannot try each address. |
| **The core remembers its answers for the call** | Chosen. A host that lies can claim nothing, and a call with no lookup has no entry. |

Spin's scheme `*` covers sockets. Ours does not, as stored revisions would have gained them by an upgrade.

### The last write

A program may write and close at once, as a driver does with its goodbye. The end of a call aborts its host calls, which would lose those bytes.

| Option | Verdict |
|---|---|
| A flush waits for the node | A round trip for each flush |
| A close waits | Guests need not close |
| **The call lingers after its guest has returned** | Chosen. The response leaves first. The cell stays busy until the node confirms the end, for 5 s at most. |

A failed call's socket is reset. So the kernel drops what it has not sent, and no server takes half a message for all.

### The cluster's listeners

A tenant's private network may hold nodes too, and they trust some clients by address. Closing the members' machines whole would also close a database on loopback.
Closing Torpor's ports everywhere would close 443 on each private server. So both must match. The map has only peer addresses, so a node takes its own ports for the others'.

## What the drivers showed

- `postgres` and `redis` for Rust ran at the first try, also over rustls.
- `pg8000` 1.31.8 does not build, as its `scramp` imports `ssl`. We pin the versions before that. A stand-in for `ssl` would mislead each package that probes for it.
- **We expected a pooler to make a connection cheap, and by itself it did not.** The cost is SCRAM's 4,096 rounds, which a fresh instance repeats for each call.
  Through PgBouncer, a Rust call took 11 to 15 ms with SCRAM, against 15 to 23 without the pooler, and 2.7 to 4.1 with MD5. [The guide](../docs/databases.md#what-a-connection-costs) has the rest.

## What calls without sockets pay

Python's engine now links the methods of a socket, which were traps. We ran `torpor-bench interpreter` on 100 services and two cores of a busy machine, in turns.
The later build has other changes too.

| Python | Before | After |
|---|---|---|
| A cold call, p50 in ms | 7.1, 8.8, 7.0 | 6.8, 7.5, 7.4 |
| Warm calls a second | 6,140, 6,335, 6,657 | 6,249, 6,379, 6,464 |

## Not built

- `wasi:sockets` 0.3. None of these drivers uses it.
- Running a Rust guest with sockets directly when it shares no engine. A call with one connection took 1.0 to 1.6 ms as a component, and 0.9 to 1.2 directly, which is little beside a login.
