# Idle HTTP/2 streams kept their windows

**Found by** an independent tester of clients. 48 streams whose guests had been behind for 15 s held 48 MiB for as long again, with nothing buffered. Their tenant's uploads were refused.

**Cause.** A [fix](admitted-upload-is-cut-for-room.md) let an upload keep its window for as long as its guest had been behind, with no bound, and also if its length was unknown.

**Fix.** One of unknown length keeps it for 250 ms again, and one of a declared length for 3 s at most.

**Cost.** An upload whose client pauses for over 3 s loses its window sooner, so it is more often cut if others take that room. With 40 that paused beside 40 new ones, three runs had 35 to 38 cuts, against 27 to 36 before.

**Test.** `an_idle_upload_soon_returns_its_window_however_long_its_guest_was_behind`.
