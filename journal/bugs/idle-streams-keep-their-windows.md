# Idle HTTP/2 streams kept their windows

**Found by** an independent tester of clients. 48 streams whose guests had been behind for 15 s held 48 MiB for as long again, with nothing buffered. Their tenant's uploads were refused.

**Cause.** A [fix](admitted-upload-is-cut-for-room.md) let an upload keep its window for as long as its guest had been behind, with no bound, and also if its length was unknown.

**Fix.** One of unknown length keeps it for 250 ms again, and one of a declared length for 3 s at most.

**Test.** `an_idle_upload_soon_returns_its_window_however_long_its_guest_was_behind`.
