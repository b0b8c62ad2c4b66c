# A complete response waited for the memory of the work after it

**Found by** an independent audit of [the wait for memory](growth-fails-on-a-full-host.md). It came with that, and was never released.

**How it showed.** On a full host, a guest completed its response and then asked for 40 MB. Its client got `deadline_exceeded`, and with a key that was recorded.

**Cause.** The JavaScript engine can disown a response just after it has finished it, so a response was kept for as long as its guest was paused. We had seen that this could delay one, and wrongly took it for harmless.

**Fix.** A guest whose response is being kept is not paused for bytes that it owes, so it has its two slices as ever. If its `memory.grow` has to wait, the response leaves, as at any other wait.

**Cost.** None.

**Tests.** `sharing::a_response_does_not_wait_for_the_memory_of_the_work_after_it`, and `answer::tests::a_guest_that_has_stopped_still_has_after_a_wait_for_memory`.
