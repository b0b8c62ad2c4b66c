# Loading only the functions that run

## The problem

A wake read, expanded and kept all of a component's native code, of which one call runs about a quarter. In a storm of 50,000 small services
the disk was the limit: 34,000 reads of 88 KB a second. A component of 40 MB took 170 to 210 ms to wake, because it was taken for an
interpreter, and so loaded an engine and a base of its own.

Unless marked *quiet*, figures are from four cores of a machine with a load average of 20 to 45. No build has LTO, and each wake has a cold page cache.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| How a miss is noticed | Breakpoints fill each cold function's place. Fresh pages map one shared file of them, and so cost nothing. | Inaccessible pages: each run of them takes a mapping, and a call touches about half of all pages. |
| How a guest waits | The signal is handled on the guest's own stack, and suspends its fiber as a host call would. | Reading in the handler holds up other tenants on a slow disk. Running the call again could repeat its effects. |
| What the first wake loads | What four trial calls in the compiler ran | All of it. A storm of services that were never called would gain nothing, nor would a large one's first call. |
| Where later misses are kept | In a small record of their own, the supplement | Writing the record again leaves the old one as garbage. A list of offsets would still need most cold pieces read and expanded. |
| Cold pieces | 16 KiB each, in zstd | LZ4, which we expected to take more disk in such small pieces than the whole did |
| A large first upload | Compiled whole, unless it names a known interpreter | An engine for each, which every host also preloaded |

The alternatives in this table were reasoned about, and not built.

## Large components

One call each after a restart, in ms from the client. The load tool's components are half code and half random data, and each body takes another path
through both. `studio` is a Rust app with an SQL parser, a formatter, an SVG renderer and 8 MB of data.

| | Release `14d1862`, 3 runs | Now, 9 runs | Target of 25 ms |
|---|---|---|---|
| The load tool's, 8 MB | 26 to 28 | 11 to 21 | Met |
| 20 MB | 90 to 104 | 17 to 22 | Met |
| 40 MB | 171 to 212 | **28 to 38** | Missed |
| `studio`, 15 MB | 73 to 93 | 20 to 28, and **33** for its first call ever | Missed in 3 of 9 |

Nine runs give no p99. **What is left is data, which is still loaded whole.** Writing 20 MB into a fresh file without a name takes 9 to 16 ms here, against 0.8 ms
into pages that exist. Reading them takes 7 ms, beside that. The target is therefore out of reach from about 15 MB of data.

| Tried for the data | Result |
|---|---|
| Three threads that share a mapping of the file (`1b930e91`) | `wake` for 40 MB was 24 to 42 ms, against 25 to 31 with one thread that writes. The kernel kept all three on one core, and unmapping took 6 ms more. |
| Huge pages for the file, by `MADV_COLLAPSE`, in a throwaway program | 49 to 60 ms for 20 MB |
| Loading pages of data on a miss | Not built. The host's own code touches guests' memory, and cannot be suspended there. It would suit `studio`, but the load tool's guest reads 360 random pages, which would take longer than all. |

Compiling whole at first took more disk than the release: 123 MB against 90 for these four, as the data lay in the native code and in the upload. The upload is now
compressed against that data, which makes 85 MB.

## Misses on other routes

| `studio`, `run` in ms | The route's first call ever | After the next restart |
|---|---|---|
| SQL | 16.3 | 1.0 |
| SVG | 18.2 | 0.9 |
| Formatting | 10.7 | 0.7 |
| Time zones | 1.4 | 0.4 |

The trial knows no route, so **a first call ever is slower than it was** for a small app. The four apps below took 6.0, 5.6 and 5.2 ms at the median, against the release's
4.8, 5.1 and 5.0. Three of them were called on a route that the trial does not take. Each node pays that once for a route.

## Ordinary Rust apps

`torpor-bench apps` on three cores, with eight copies of each app in cargo's default release profile. Each had one call to the same route before the restart. Three alternating runs, in ms. CPU is that of the whole node.

| App | Cold call: release | Now | Its CPU: release | Now |
|---|---|---|---|---|
| serde_json, 242 KB | 2.9, 3.0, 3.4 | 1.5, 1.6, 2.2 | 2.9, 2.9, 3.3 | 1.5, 1.4, 2.0 |
| axum, 591 KB | 4.3, 4.8, 5.1 | 3.6, 2.4, 5.3 | 4.2, 4.6, 5.1 | 3.3, 2.3, 3.2 |
| Markdown, 600 KB | 4.3, 4.3, 8.2 | 3.1, 2.6, 3.6 | 4.1, 3.9, 4.8 | 3.0, 2.4, 3.4 |
| Templates, 1.4 MB | 9.2, 11.0, 12.6 | 5.7, 3.7, 4.1 | 8.8, 9.4, 9.2 | 5.4, 3.7, 4.6 |

**The medians are 50% to 71% of the release's CPU, where the target is a third, and 37% to 75% of its time, where it is half.** Other changes lie between the two builds too.
In a profile of the axum app, fresh pages had a third of the host's time, and expanding a tenth. We had expected pages to shrink with the bytes, but hot functions lie scattered.
Putting them together would need a second compile. Not keeping first wakes would save the fresh pages, and make every second call a wake.

Learning first took 11% of a lightly loaded cluster's CPU in its first seconds, most of it in LZ4's slow mode. Supplements now use the fast one. In one later profile, of a two-core node in which 409 services had their first calls ever, learning took 0.17 s of 2.2.

## The storm

`torpor-bench scenario storm`, *quiet*: three nodes and the load tool on 32 AMD EPYC cores. A wake now reads 41 KB of 80, and about one in five then misses.

| | Release, with LTO, on an earlier day | `9880a338` | `ffe09d4d` |
|---|---|---|---|
| 50,000 in 1 s: wakes that succeed | 53%, 53%, 28% | 66.5%, 69.3% | 88.1%, 91.0%, 91.0% |
| Their median `wake`, ms | | 38, 36 | 20, 25, 24 |
| Warm calls beside them, p99 in ms | 156, 120, ∞ | 78, 83 | 65, 75, 64 |
| In 2 s: wakes' p99 in ms | | 11.7, 17.5 | 14.4, 16.9, 16.6 |
| In 2 s: the nodes' CPU, s | | 52.7 | 51.8, 51.1 |

The last run of each build was under `perf`. **The targets of 99.9%, 20 ms and 5 ms are missed.** The limit has moved from the disk to the CPU. A wake still costs the
nodes about 0.65 ms, so 50,000 need all 32 cores before the load tool has any.

That the CPU hardly fell was a surprise: LZ4 halved, and filling in breakpoints and the misses took that back. The host's profile is flat. Wasmtime's tables, types and linking are built
and freed for each wake, with cold caches, and only a change in Wasmtime would share those.

The second build also keeps no first wake while a storm lasts, where each host had kept 500 a second. We did not measure that apart.

## The real mix

`torpor-bench apps --services 300 --cores 3`, which is 70% JavaScript, 20% Python and 10% Rust. One run each, so each rate lasts only 0.5 to 2 s.

| Wakes a second: refused; p50 / p99 in ms | 150 | 300 | 600 |
|---|---|---|---|
| Release | 0; 11 / 115 | 0; 30 / 729 | 0; 479 / 1,668 |
| Now | 0; 5.6 / 52 | 0; 5.7 / 99 | 50%; 724 / ∞ |

So a core wakes about 100 of the mix a second. The gain is that of [the interpreters' images](wake-memory.md). A run on 32 cores did not finish in the time that we gave it.

## Misses and supplements in detail

| Step | What happens |
|---|---|
| A *miss*: a guest comes to a cold function | The host reads and verifies that function's piece. The guest waits, and other guests run. That counts as `run` in `Server-Timing`, but not toward the guest's CPU limit. |
| About a second after a miss | The node copies the function into the record's *supplement*, which later wakes read too. It holds up to a quarter of the cold code, and at most 2 MiB. It stays on that node, and is made again if it is lost. |
| 256 calls on one host | The host loads all cold functions in the background. |
| A piece is missing or damaged | The guest waits for the [repair](../docs/code.md#repair), until its deadline. If the repaired record is divided into other pieces than the one that the guest began with, the call fails with `lease_lost`. |
