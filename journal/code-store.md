# Storing code

## The problem

Each component was two files on each replica, each with a sync of its own and one of its folder. Opening a store looked
at every one. 20,000 deploys took 134 s, and 50,000 small services took 17 GB on each replica. A storm of wakes was bound
by the bytes that it read.

## Files against packs, and raw against compressed

`cargo run --release -p torpor-packs --example formats SAMPLES SCRATCH` stores 4,000 copies of 60 of the load tool's
artifacts, and reads them back in a scattered order, from 8 threads on 8 cores. The disk was **shared with builds**.
These are three runs.

| Layout | KB each | Writes a second | Cold reads a second | Cached reads a second |
|---|---|---|---|---|
| A file each | 299 | 1,975; 2,393; 2,083 | 6,323; 4,895; 5,170 | 42,484; 37,735; 33,176 |
| Packs, raw | 301 | 1,068; 978; 1,484 | 8,803; 7,805; 5,218 | 37,093; 35,298; 29,915 |
| Packs, LZ4 (HC, level 6) | 107 | 2,092; 2,093; 2,041 | 14,256; 12,378; 12,240 | 68,363; 62,987; 52,235 |
| Packs, zstd (level 3) | 98 | 2,306; 2,075; 2,017 | 15,232; 3,110; 9,756 | 29,065; 23,613; 25,839 |
| Zstd with another artifact as dictionary | 23 | | | 45 to 74 µs to expand |

The files were the layout of `e904c40`. The three codecs are all still in `crates/packs`.

- **Packs with LZ4 were chosen** for what a host runs. Zstd takes a tenth less room, but is read at under half the
  rate from the cache, and a storm has no CPU to spare. Uploaded bytes are rarely read, so they
  get zstd.
- We expected packs to win at writing, and with 8 writers they do not: the kernel merges the syncs of separate files too,
  while packs have one writer. What they do save is the second file, the inodes, the work at start, and a page for each
  record of 500 bytes. The gain in writing comes from batches, which 8 threads cannot fill.
- A dictionary looks best by far, but that is the load tool's doing: its components have their template's code in
  common. It would also tie one tenant's record to another's code. Code that really is the same is shared whole instead.

## The index

| Option | Verdict |
|---|---|
| The place in the service's row | Not built. Rows are replicated and places are not, and compaction would have to reach into every route cache. |
| Sorted runs, as in the store | Not built. A cell host must see a record the moment that it is durable, with no lock and no memory of its own. |
| A hash table in a file, changed in place (chosen) | One page for each lookup, from any process. A slot is written after its record is synced, and has its own check, so a crash or a race costs only a replay or a second look. |

A cold page of the index would be a second read for each wake. At 32 bytes a slot the whole index is about 130 MB for
2 million records, so a node reads it into the page cache in the background.

Two things follow from tenants choosing the bytes. Names are hashed with a secret seed, or a tenant could fill one bucket
and make the table double without end. And a pack is never searched for the next header after damage, because a component
can contain what looks like a record of native code.

Reading the code against Linux's promises found three ways to lose a record, none of which a crash test reaches:

- A failed sync of the index was simply tried again, which succeeds without the lost pages. The slots since the last
  checkpoint are now written again first.
- Compaction took any failure to read for damage, and deleted the pack. It now keeps the pack, and has the record repaired.
- A new engine makes the index again by walking the packs, so one damaged header hid all records behind it. The scrub now has
  such a pack compacted while the old index still knows them.

## How many replicas keep native code

All five. Two was built as commit `1228b8f`, and reverted. There, with `NATIVE_KEEPERS=2`, only a service's first two homes
store native code, and the others only the component. Entries prefer those keepers. Another replica that must run the service
fetches or compiles its code while the call waits, and then keeps it.

`torpor-bench replay --nodes 5 --cores 2` deployed 600 services from `generate`, each with its own code, and restarted the
nodes cold. Each service then got one call with a deadline of 1 s: 150 with all nodes up, 150 after one was killed, and 300 after
a second was. Calls began 5 s after each kill. The two ways ran alternately from one **development build**, on 8 cores of a
machine that was **busy with other work**. These are the ranges of six runs each, of which three had each of the last two rows.

| | Five keep it | Two keep it |
|---|---|---|
| Packs for each service, on all nodes together | 832 KB | 509 KB |
| Wake with all up: p50; p99 | 2.8 to 3.4 ms; 5 to 12 ms | 3.0 to 3.8 ms; 7 to 11 ms |
| One killed | 2.8 to 3.3 ms; 5 to 9 ms | 2.9 to 3.7 ms; 6 to 23 ms |
| Two killed, 40 wakes a second | 2.5 to 3.2 ms; 6 to 8 ms | 3.0 to 3.3 ms; **250 to 305 ms** |
| Two killed, 300 wakes in one second | 2.7 to 3.1 ms; 4 to 8 ms | 2.6 to 4.2 ms; **356 to 712 ms** |
| Failed calls, of 3,600 | 0 | 0 |

- Two keepers save 39% of the disk, not the three fifths that we had given as the most, because every replica still has the component.
  They save nothing for services that share an engine, which are most.
- While one keeper is up, the cost is too small for these runs to tell from noise. Three calls in five take a hop, though,
  also when they are warm, and that was not measured.
- Any two nodes are both keepers of a tenth of the services. In every run 26 of the 300 wakes took over 50 ms, against none
  with five keepers. Their median was 174 to 197 ms, which is a compile. In the burst it was 254 to 340 ms, and the slowest took 769 ms.
- We expected failed calls, and these small components gave none. A larger component or burst would need more than the second,
  but we did not run one.

**Five were kept.** A shard of five is meant to lose any two nodes, and with two keepers that makes the p99 of a wake
over thirty times as long, and adds compiles just when two fifths of the cores are gone. The price is 323 KB for each service with its own code.

## Importing

We planned an endpoint for batches, and did not need it. Pushes to one node share a request and a sync by themselves, and the
log batches its entries. With 512 ordinary uploads and deploys in flight, three nodes took 8,200 services a second. The
next limit is each node's one control thread, at 88% of a core, while half of the machine was idle.

## A wrong measurement

The first run showed 4,300 bytes of memory for each dormant service. It measured after the wakes, and a larger catalog had
more services with their own code to wake, so it measured the cache of loaded code. It now measures before any call.

Two more figures of the run with 2 million services misled: memory just after the import, which grew by 570 MiB from 200,000
services, and idle CPU. [Memory after an import](idle-memory.md) explains both.

## Records, damage and caches in detail

| Path under `data` | Holds |
|---|---|
| `code/packs/*` | Records, end to end, up to about 128 MiB a file. A pack is only appended to or deleted. On a full disk it may be cut shorter, or get holes where dropped records were. |
| `code/index` | A hash table from a record's name to its place: 32 bytes a record, and at least a third full once it has grown |
| `code/checkpoint` | How much of each pack the index covers. A start reads only what was written after it. |

Each component is one *record*, which holds its native code and the rest of the uploaded bytes. What every wake reads is compressed with LZ4, and
all else with zstd. Each part has a checksum. A component's data is stored in both, so that damage to the native code loses nothing, unless it has over 4 MiB of native code.
Services on [one interpreter or template](../docs/shared-code.md) also need two shared records, which a node stores once.

A node keeps nothing in memory for a record. It reads the index into the page cache after it starts, so that a wake costs one read from the disk.

The index and the checkpoint can always be made again from the packs:

| Damage | What the node does |
|---|---|
| The index or the checkpoint is lost | Makes them again before it starts |
| The index gives read errors that do not pass | Makes it again in a new file |
| Some slots of the index are damaged | Searches the packs for code that no peer gives it, and logs `CodeFound`. It also searches before it tells a peer that it lacks some code. |
| A record's header is destroyed | Makes that record again from its uploaded bytes, if those have the right digest |

Collection allows for a damaged index too. It looks in all packs for named code that has no slot, and frees no shared record until all of that is found.
It reads a pack's headers before it deletes that pack. It keeps a pack from which it cannot read a named record. While any named code is missing, it also keeps each pack that it cannot read to its end.

An archive is stored uncompressed, in blocks of 4 KiB with a checksum each, and only once if the service's base has it too.

A first wake of 16 KiB or more that is not in the page cache bypasses that cache, given `io_uring` and Linux 6.5. Code that wakes again is read
through the page cache. A sixteenth of each host's cache, up to 16 MiB, is set aside for these reads.

Uploads that arrive together go to each replica in one request, and share one sync. A replica that has not stored one 2 s after a quorum has is left to fetch it. No move or recovery counts on a copy that was found damaged. A node asks its peers for lost code every 10 s. A round of collection takes 8 bytes of memory for each component.
