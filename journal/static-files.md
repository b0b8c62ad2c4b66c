# Static files

## The problem

A site had to be compiled into a guest. 20 MB of files made a component of 94 MB, each deploy uploaded all of it, and each request took a cell.
We wanted a dormant site to cost what a dormant guest does, without a second store beside that of [code](code-store.md).

## What is a record

Only the chosen option was built. The others were judged by counting, for 10,000 files and 200 MB.

| Option | Verdict |
|---|---|
| One record for the site | Repairs and backups hold a record whole, and one changed file stores 200 MB again. |
| One for each file | 10,000 rows and slots in the index, a new command for batches, and 320 KB of digests in the log to say what a generation holds |
| **Parts of 4 MiB that the client packs, and a listing** | About 50 rows and commits. Quorums, the collection's fence, repair, moves, backups and quotas needed no new code. |

The price is waste: a part stays while one file in it is in use. The client repacks sparse parts once the waste outweighs the site. And each deploy that changes a file
stores a whole new listing, of 1.5 MB here. A tree of listings could share most of that, but would add a read to each cold request.

A part must outlive every listing that names it. Looking through a history's listings would take an entry of the log over 100 generations of up to 64 KB a route.
So each part's row counts its listings. For [code](code-collection.md) we had rejected counts, as moves and restores would have to keep them right. These counts stay within
one service, whose rows always travel together. Only a recovery that forgets lost code can break them, so it corrects the listings.

## Finding a file

The record of a listing is a hash table with one block of 8 KiB for each bucket. Its length, which the index has, gives the number of buckets. Parts have the same blocks, each with its own checksum.
So a cold request takes two reads from the disk, whatever the size of the site, and a node caches nothing but pages.

We first meant to use the compressed pieces of native code. Their directories would have made it four or five reads, one after another. The cost of blocks is that files lie uncompressed.

## Serving

A call for files is an activation on a host that is the driver itself. The core's leases, fences, streams, keys and usage could thus stay as they were, and it gained one event: a record is lacking.
That also lets a sublease's holder fetch only the parts that its calls ask for. Up to 96 KiB that the page cache has are read on the call thread. All other reads take turns by tenant, on eight threads.

## Measurements

Three runs of `9e68b89f` without LTO, on three cores of a machine that was **busy with builds**. The site has 10,000 files of random bytes, with log-normal sizes and 200 MB in all.
Deploys went to three nodes, which shared those cores with the client. All else ran on one node. The guest is `examples/hello`.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `torpor deploy` | 1.94 s | 2.03 s | 1.60 s |
| The same with one file of 20 KB changed | 0.38 s | 0.37 s | 0.33 s |
| What that added to `storage_bytes` | 1.48 MB | 1.54 MB | 1.48 MB |
| First byte of a dormant site: median and worst of ten | 1.81, 5.53 ms | 1.58, 1.92 ms | 2.16, 7.90 ms |
| The same for a dormant guest | 1.85, 6.78 ms | 1.79, 2.60 ms | 2.18, 3.69 ms |
| The node's CPU for a warm file of 1 KB, twice | 63, 64 µs | 71, 78 µs | 88, 48 µs |
| For one of 20 KB | 84, 55 µs | 88, 74 µs | 65, 51 µs |
| For the warm guest | 106, 137 µs | 138, 161 µs | 128, 131 µs |
| Anonymous memory after a restart, with 11 such sites less that with none | 336 KiB | 460 KiB | 608 KiB |
| `curl` of a cached file of 500 MiB, twice | 1.08, 1.27 GB/s | 1.39, 1.86 GB/s | 1.26, 1.20 GB/s |
| The node's growth over both | 4.0 MiB | 2.9 MiB | 2.9 MiB |

- Sites and guests took turns, and the packs left the page cache before each request. The index stayed in it, as it does in operation.
- The CPU is that of all the node's processes, under one client that waits for each answer. So it includes their wakeups, and is well above the cost of a call under load.
- The 11 sites had the same files, and so shared their records, but each had its own rows. The memory is 31 to 55 KiB a site, of 40 MiB. No structure is kept for a site.
  We took it for the 570 or so new rows and entries of the log, which lie in bounded caches. [More sites](#many-sites) bear that out.
- We have not measured how one tenant's downloads delay another's reads.

### Many sites

A later build, on one node with one core of a machine at a load average of 60. These sites have 50 parts each, and so as many rows as a site of 200 MB, but their files are tiny.
The figures are the node's anonymous memory, 4 s after each of three restarts in a row. The first after an import probably still holds the rows that it replayed from the journal.

| Further sites | 0 | 500 | 2,000 | 5,000 |
|---|---|---|---|---|
| MiB | 15.5, 15.4, 15.3 | 19.1, 15.4, 15.4 | 20.1, 16.7, 16.6 | 28.4, 18.5, 18.1 |

So a site takes about 600 bytes. In another run, 60 whole sites of 10,000 files added 0.9 MiB.

The first byte of 15 dormant sites took a median of 2.3, 3.3 and 2.7 ms in three runs, and that of 15 dormant guests 3.0, 3.0 and 2.3. The slowest were 7, 28 and 16 ms, against 11, 21 and 14.
Our first attempt gave all guests the same digest. They then needed no wake, and seemed 0.5 ms quicker than the sites.

## Two wrong answers

- Routes match a path as it is sent, and files match it decoded. So `/%62/x` got the file `b/x` past a component at `/b`. Matching routes decoded would change which guest existing
  services' paths go to. So only a route with files refuses such a path, with 400.
- A read of an upload asked only whether the service had a row of that name. So a component's digest passed for a listing's, with 200 to `HEAD` and 503 to `GET`. The query now names the kind.
