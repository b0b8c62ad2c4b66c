# A caller that read late got a good stream as broken, or never

**Found by** two testers. A guest that computed for 2.3 s got its callee's success as an error. One that looked every 300 ms got no further byte.

**Cause.** Fences were compared with the clock at the guest's read, and had passed by then.

**Fix.** A cell host checks each frame as it comes (`Duplex::receive_for_guest`), as it does a whole answer. The simulator's guests still check at each read, which is stricter, because its checker judges a piece at that moment.

**Tests.** `relays::a_caller_that_seldom_looks_gets_its_callees_stream_and_its_success`, `stream::tests::a_guest_may_read_late_what_has_come_in_time_and_nothing_else`.
