# Forty wakes took a node far past its `memory`, and spare files kept secrets for an hour

**Found by** a tester of the system's limits. The kept secrets were found by reading.

**How it showed.** Forty dormant services with 45 MiB of data each got one call at the same moment. A node of 1,792 MiB reached 2,594 MiB.
Apart from that, the manual says that an image leaves a cell host five minutes after its last call. It stayed in a spare file for as long as its base was loaded.

**Causes.**

- A host bounded its loads by their number, eight. Each held its record, an opened copy and a fresh file, and nothing counted those.
- Each base kept one spare beyond the spares' room, however many bases there were.
- Spares did not age. Only another wake overwrote one.

**Fix.**

- A load of over 4 MiB claims its memory before it allocates, in its tenant's turn (`code_cache/stages.rs`). Engines, bases, and the files that are made ahead claim too. Claims count against the kept files, which give way.
- One claim for a whole load would have been simpler. But the index knows only the stored size, and 64 MiB of an image can be stored in 300 kB. A claim that grows can deadlock. So reading and expanding each have a bound, a quarter of the cache, and are claimed in that order.
- A base keeps its one spare only while the others take under twice the room. With no such allowance, a Python spare would leave JavaScript none on a small node.
- A spare with an image ages as code does. If it was its base's last, a clean one takes its place.

**What remains.** A load that is larger than a bound runs alone, and guests are not refused for it. So a host can pass its part by one record with its copy, and one file.

**Cost.** Large wakes on one host wait for each other. They shared its one thread before. After five quiet minutes, a base has one spare and not three.

**Tests.** `large_wakes_take_turns_for_memory` and `no_spare_file_keeps_the_image_of_a_dormant_service`.
