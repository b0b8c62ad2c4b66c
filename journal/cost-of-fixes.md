# What the fixes of 0.5.0 cost

These were added to the path of calls. None has been timed alone.

- A round trip to a peer for a call at a custom domain, a handshake with a stored certificate, a local 429, and each write to a socket or a stream.
- More reads of rows for each claim, write and replay.
- Checks of the epoch after some calls in a guest's native code.
- A look at the kernel's queue five times a second, for each open socket and streamed upload of a guest.
- A `stat` of a path for each wake or request for a file, and two system calls for each outbound request.

Together, the first of them cost a plain call nothing that shows. `versus` with 64 clients ran on `c180eaa9` and `20cd6146` alternately, three times each, on a quiet machine.
The medians were 29,039 and 29,045 calls a second, 55.0 and 53.3 µs of CPU, and 3.47 and 3.52 ms at p99. That load has no domains, streams or sockets.

The next ones, among them reading every connection in a flood, cost about 3%. `b37930c7` and `2c68be6a` ran in the same way, with `examples/hello` on one core.
Over HTTP/1.1 they served 18,434 to 19,227 and 16,964 to 18,255 calls a second. Over HTTP/2 it was 16,034 to 17,278 and 15,788 to 16,817.

A tester found parsing ISO dates with microseconds in JavaScript about 17 times slower: 374 ms against 22 ms for 5,000, in one run on a busy machine.

The fixes from `51cc5461` to `5662c4e9` cost nothing that shows, by the same method: 16,277 and 17,983 calls a second over HTTP/1.1, and 15,571 and 15,946 over HTTP/2. The ranges overlap.

So it is from `058b757c` to `b883c068`: medians of 17,037 and 17,206 over HTTP/1.1, and 15,157 and 15,756 over HTTP/2, whose runs went from 12,793 to 17,821. Calls with keys were not timed, nor JavaScript with `--keep-names`.

In availability:

- A tenant may send 2,000 keyed requests a day that only renew a domain or change nothing. Each leaves a receipt, which no quota counted.
- After a restore, schedules wait for a command's clock that is up to a minute ahead while a replica is down. They skip ticks up to the nodes' time, and not only those that the command's clock has reached too.
- A handshake for a tenant's domain waits 2 s for a silent shard and is not shown the kept certificate, where it was after 0.5 s.
- A node exits if writing or syncing code gives an I/O error.
- A node with less than 4 GiB beyond its reserve forwards a hot site's calls. On port 80, the shipped HAProxy sends HTTP/2 to any node, so those calls take the hop.
- A record of a call has `[unknown]` as its path while its service's shard is down.
- A script that sets a deleted tenant's name up again within 24 hours needs new keys.
- A guest may pass 17 MiB to one function of the host, and an upload may have 8,192 function types. Python's `time.process_time` raises.
- A drain waits for a short, silent, dead or invited member, where going on would put a quorum into one zone.
- A move that would keep no replica takes two handovers.
- A switch to another engine needs up to twice the size of its code free, beyond the reserve.
- A guest with an open upload learns 1 s later that a server has closed after its 2xx.
- A keyed call's guest is lost if its ledger has no leader for 2 s.
- A recovered shard waits for up to 3 s, and for a round of commits per 256 domains. While a shard has been silent since, a service that is deleted there cannot be deployed again.
- A key whose record a recovery lost gets `lease_lost` where its callee's own key would have replayed.
- Until an upgrade from 0.4.0 is confirmed, each of the operator's changes of a service takes one more read.
- After a reboot, a lone replica waits for every other member, or for `trust-disks`. If it has the root alone and knows other members, it always needs `trust-disks`.
- A node that lacks an upload stays unready while a replica that may have it is down and not marked dead, or gives read errors.
- A canary gets no verdict while the hang-ups of both sides together could break its limits.
- A token that has an expiry gets 503 until its shard's leader has heard a quorum of clocks.
- Each certificate's order that waits for its turn is written again once a minute.
- A connection that comes in the first milliseconds of a new HAProxy process waits 250 ms. While a node is down, calls take the hop for 3 s after a reload.
- A switch to the next program waits for dead, drained and invited members too.
- Streams get small windows sooner: on a node of 1 GiB, about 13 of a tenant's downloads have 1 MiB under way, where 48 had. With no room to spare a window has 2 KiB, where it had 16 and took other tenants' room. Such a stream is slower, and keeps its seat.
- An HTTP/2 upload of a declared length is refused if its tenant has no room for 1 MiB. A node of 1 GiB takes 48 whose guests are behind, or about 190 new slow ones a second.
- One whose client pauses for over 3 s gives that room up, and is [cut more often](bugs/idle-streams-keep-their-windows.md) if its tenant has none afterwards.
- Calls whose requests stream share seven eighths of the cells, where they had all.
- A tenant is counted once more as it becomes full. A domain's proof takes 4 s if the first DNS server is dead.
- An upload to the control listener that stalls for 2 s, or is slower than 8 KiB a second, can be ended for another tenant's.
- A tenant that has its share of connections loses those that have been idle for 5 s.
- A node whose reserve is in use cannot switch to another engine, and a failed check compiles all again.
- A tenant whose responses of 2 to 16 KiB meet a stall of over 300 ms between two nodes has calls refused that would have waited.
- A stop waits up to 60 s, within `stop_timeout`, for a client that has yet to receive an answer which is in the kernel. A switch waits its full 1.3 s for it.
- Under a quota on storage, calls with keys take turns for up to 1 s after a large outcome of their service. Near the quota, one can be refused for room that other outcomes will take. A write that is refused there is logged twice.
- After a broken link, `lease_lost` comes up to 2 s later, unless the holder answers, has restarted or refuses connections.
- While calls linger on a node that has left a shard, a tenant's deletion takes 2 s longer, and holds up that shard's changes.
- A forwarded call whose wake ends within about 3% of its timeout and one transit of its deadline is refused, where a quick guest could have answered in time.
- Near its quota on storage, a repeat of a key with a large outcome can run its guest tentatively before it is replayed.
- A recovery no longer brings back a tenant that another shard has begun to erase. Each recovered shard commits one more entry for each name that was ever deleted, before it serves.
- The secret of a revoked token, or of a deleted tenant's, cannot be used again for 90 days. An expired or suspended one cannot be renewed with it.
- While some shard is silent after a recovery or a restore, no tenant can be created in a recovered shard.
