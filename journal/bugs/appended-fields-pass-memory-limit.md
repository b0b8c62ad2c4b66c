# A guest that kept appending fields took its host past its memory limit

**How it showed.** A guest that runs directly appended headers of 60 KB in a loop, under a limit of 32 MiB. Its host grew by 85 MiB, where `14d1862` grew by 34.
The call ended in `response_too_large`, and no longer in `memory_exceeded`. No host died.

**Cause.** Fields are one flat buffer of up to 16 MiB, and each append copied all of it twice. A guest's memory is checked when an import returns, and by then the copies were freed.
They stayed in the host until its next purge, and each was too small to serve the next append.

**Fix.** An append writes into the buffer's spare room, which doubles when it runs out. Before any change of fields, the guest must have room for twice their size.
Under a limit that leaves such room, fields still end at 16 MiB with `response_too_large`.

**Test.** `a_guest_that_keeps_appending_fields_grows_its_host_by_about_its_limit` reads the host's peak size from the kernel. The other tests of the limit read our own count, which had missed the copies.
