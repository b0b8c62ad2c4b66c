# Keeping expanded images

## The problem

Under the [waking load](app-loads.md), over half of all calls expanded their service's image again, while the node used a sixth of its memory. Only 28% of the CPU was the guests'.

- A service earned a file of its own at its eighth wake, or its 32nd after an eviction. The file was a copy of nearly all of its base, and the files shared about 450 MiB with all code.
- A service with a file still had to find a slot among 272. Each call then read the kernel's page map, since *some* thread had always had a fault.
- A base over 40 MiB kept no spare file, so each of its wakes copied all of it.

Figures are from `torpor-bench apps --loads waking --services 2000 --cores 1`, on a machine with a load average of 40 to 150. Its speed changed by up to two times within a run, so trust the shares and not the rates.

## What we built

| Change | Why |
|---|---|
| A file has only the 64 KiB pages that differ from the base, and shares the five longest other runs | Its cost follows the image and not the base. That ended the limit of 40 MiB. Each run takes two mappings in every slot, and a process has 65,530. |
| A file keeps one slot, and frees all its slots when it goes | The next call has no mapping and no fault. A dormant service has neither. |
| Faults are counted for the thread and the call | The page map is read only if this call may have touched a new page |
| Files borrow the memory that guests are not using | Loaded code has 11% of a node's memory, and guests 28%, which is nearly all idle |
| Admission by calls times the work saved, over the weight, and only against half as much | A file costs about three wakes, so even traffic must not make files in turn |
| A component goes to its own host while long calls keep that awake | Half of all services went to a second host whenever that was idle, and were loaded on both |

| With the components of 0.5.0 | Calls that loaded code | GiB | Calls a second, by window |
|---|---|---|---|
| 0.5.0 | 53 to 55% | 0.65 | 108 to 218 |
| The first three changes and the borrowing | 24 to 31% | 1.45 | 138 to 322, and about 310 while no build ran |

Those Python images take 30 MiB each, so 24 of them filled most of the room.

| JavaScript alone, with `--only` | Calls that loaded code | GiB | Calls a second |
|---|---|---|---|
| 0.5.0 | 29 to 36% | 0.5 | 288 |
| With [the faster engine](faster-javascript.md), in a development build, admitting by calls alone | 13 to 15% | 1.1 | 262 |
| The same with all changes | 12 to 15% | 1.2 | 466 |

These are single runs at different times, with load averages of about 100, 77 and 200. Weighing by the work saved did not lower the misses as we had expected: the large apps alone overfill the room.
The rule for hosts has only a unit test, as one core has one host.

## The collapse

One run of the waking load had refused 43% of its calls at 70% of its capacity. We saw the same with 0.5.0 (12% and 48%), and with two earlier builds of our own (17% and 25%). The last build refused 0.65%.
Other work shared the core in all of those runs, so the capacity that the load had measured may have been gone. But we also found three ways in which a queue made each call cost more, and so kept itself going after its cause had passed:

| Feedback | Now |
|---|---|
| A base had three spare files, and a host runs eight loads at once. A wake that found none copied the base into a fresh file, and then threw that away. Filling fresh files was 12% of a host's samples even with smaller ones. | Spares follow the wakes that overlap, up to eight. A test counts them. |
| An instance of over 16 MiB that had lasted 4 ms was freed on another thread, and in a queue every Python call lasts that long. Its slot and its spare came back late. | Only one that has had 2,048 faults is |
| Ours: calls that wait hold their whole memory, which evicted images, and making those again took 27% of the core | Calls are parked first, and making files takes at most an eighth of the time |

The tool also sends each refused call again. We have no run that shows which of these ended that first collapse.

## Not built

**One file for all of a node's hosts.** Hosts share no writable memory with each other now. A file that another host has filled would need the node to pass descriptors, and trust in that host.
It would gain only for busy services, as calls already go to one host by their digest. Only services that are called within about 500 calls of the node spill readily. That is about 160 of the 11,000 active ones [calculated], so eight hosts with room for 300 files each keep about 1,300 services, where one cache would keep 2,400.
By Zipf's law that is about 8% more misses among all calls. It is the next step if a profile on many cores shows it.

**Keeping the instance with its slot.** In a rig that gained 7%, mostly by not filling the table again. A host has [no table](engines-ready.md#one-module) for a shared engine, so little is left, and a reset of globals would have to be proved for any upload.

**Pages of 4 KiB.** A JavaScript app changes 0.7 to 4 MiB of such pages, but they lie all over the base's heap, so its file takes 3 to 5 MiB. Mapping each run would take over 100 mappings.
Writing the scattered blocks in each call would keep about 1.6 times as many services, and add 0.5 MiB to each waiting call.

## The rules for keeping an image

| The image differs from its base in | What a wake does | The image is kept expanded after |
|---|---|---|
| Up to 512 KiB | Keeps the image. Each call writes it over the base, which counts toward its `cpu` limit. | Eight calls, if the image is over 32 KiB and the base over 512 KiB |
| More | Expands it into one of the base's spare files. Calls map that file until another wake takes it. A base keeps three spares, and up to eight while wakes overlap. | A wake that is the service's third call or later |

Calls are counted for each host, and the counts halve every minute. A node sends a service's calls to the same host until that host is much busier than the others.

A call to a *kept image* reads and expands nothing. It starts as fresh as any other: the host puts back each page that the last call wrote.

- A kept image has only the 64 KiB pages that differ from its base, and shares the five longest unchanged runs. With the pages that its calls write, that is 3 to 6 MiB for a JavaScript app.
- Kept images lie in memory alone: in what loaded code leaves of the host's [cache](../docs/code.md#in-memory), in up to three quarters of the memory for [guests](../docs/operating.md#sizing), and in what guests with much data leave of the pages that a host keeps between calls. So a node with many active services uses more memory. Guests take theirs back at once, and images then keep up to half of the cache.
- A host keeps up to 2,048. When it has no room, a service displaces only images that save under half as much work for their size.
- Calls that only wait [count with the pages that they have touched](../docs/streaming.md#many-calls-at-once), so they evict little. Making images takes at most an eighth of a host's time.
- An image goes four to five minutes after its last call, with its mappings and its descriptor.

Each host loads engines with over 1 MiB of code as it starts, and within about a second of their upload. It does so for up to eight,
while 96 MiB of its [cache](../docs/code.md#in-memory) are free, and logs `EngineReady`. Any other engine, or one that has had no call for an hour,
is loaded by its next wake. That takes about 0.1 s for an interpreter.
