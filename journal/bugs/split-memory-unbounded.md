# Small uploads took 64 MiB each in the node's own process

**Found by** an independent audit of memory and load.

**How it showed.** Uploads of 233 KiB with one byte on each of 15,800 pages took a node of 512 MiB past its memory. An upload of
repeated data sections took 16 times its size.

**Cause.** Reading a split upload back expanded its whole memory, under a claim of three times its size. Segments were limited for each
section, not in all. By reading, there were three more ways: a short segment takes hundreds of bytes, a tiny upload on a large base
gets an image of zeros as large as the base, and the cache of bases belonged to no part of the memory.

**Fix.** An upload is read back from its blocks. A second data section is refused. The claim counts sections and segments. An upload
with under a quarter of its base's data is compiled whole. Bases are read one at a time, their cache has an eighth of the part for code
on its way, and at most two uploads are put together at once.

**Cost.** Transfers have a quarter less room. A node of under 24 GiB caches fewer bases, and reads one that does not fit for each upload.

**Test.** `no_upload_takes_more_than_its_claim` in `split`.
