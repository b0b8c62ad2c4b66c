# A large value was a trap of the guest if its host was short of memory

**Found by** a review of what a guest may copy to its host. A header of 6 MB gave `response_too_large` on a host with room, and `guest_trapped` on one without.

**Cause.** One function of the host could copy only as much as was free, and at least 4 MiB. Beyond that it trapped, where any other growth waits or blames the host.

**What we could not show.** That it hits a guest within its limits. WASI 0.2 takes a body in pieces of 64 KiB, and a key-value operation has 512 KiB. A body that WASI 0.3 writes in one piece does not count as such a copy.

**Fix.** The copy may pass what is free by 16 MiB, which is as much as paused calls may owe. Then the usual check lets the guest wait, or says that the host is short. A still larger value is a trap, and is far beyond every limit.

**Cost.** For the length of one function, a host can be 16 MiB beyond its budget, where it was 4 MiB.

**Tests.** `memory::a_large_value_is_no_trap_on_a_host_that_is_short`, and `a_body_that_is_written_in_one_piece_needs_no_room_for_a_copy`, which passed before too.
