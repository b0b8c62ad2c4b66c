# A steady stream that a service passed on ran into its timeout

**Found by** a tester of the clients. A download of 24 kB/s through a relaying service broke after 1.1 MB, which 0.4.0 got right by accident. An upload of 4 MB to a server that read 80 kB/s got 504.

**Cause.** Only a frame of a call's own streams renewed its timeout, and credit is due only after a quarter of a window. So a call heard nothing while the slow reader was one stage further on, or while the last window drained. The kernel took 4 MB more.

**Fix.** Every reader that works through a backlog sends an empty credit, five times a second. Credit from a server or a callee renews a call whose request has a streamed body, and goes on to its caller. A caller's progress renews a callee that waits for it to read, and no callee that is silent. The node tells as the kernel's bytes leave.

**A regression,** found by the fix's tester: a guest that had read an upload and then retried a store never timed out. Now only the host calls that began during the upload count, and the first one after it. Without that one, another tester had the last part of a multipart upload time out.

**Not taken.** A small send buffer: a guest that writes all before it reads then deadlocked with a talking server far sooner, as a test showed. Letting any outbound piece renew a call. A guest could then keep its client waiting for the first piece beyond its `timeout`.

**Test.** `a_callee_that_waits_for_its_callers_slow_client_is_not_cut_off` and `an_upload_that_a_slow_server_takes_from_a_callee_keeps_both_calls_alive`. Both failed without the fix.

**A second pass.** A guest that read an upload, had one server check it and then sent it to a slow store got no renewal for that second request. Credits do not say whose bytes they are for, so both rules that counted requests failed a tester's case.
The holder now counts the bytes that a guest writes. A later request renews too once over 16 KiB have been written for it, until four times the upload's size has left. So a guest that retries small requests still times out, and one that retries the whole upload does so after four tries.

**Test.** `an_upload_that_is_passed_on_again_renews_until_four_times_its_size_has_left`, and on real processes `an_upload_that_is_checked_and_then_stored_slowly_keeps_its_call_alive`.
