# A tick with `attempts` is a success although its work after the response was cut short

**Found by** a tester. The guest answered 200, and its `waitUntil` ran into the timeout. The same request as a job is tried again.

**Cause.** A firing's response is its tick's outcome as soon as the leader hears of it, and only an attempt [needs its whole run](job-ends-without-its-work.md). The manual of schedules says so, but it also calls the firing the first attempt.

**Open.** The tick would have to keep its response, and still get the verdict of a failure if its guest does not end. That has not been built.

**Test.** `a_tick_whose_work_after_its_response_is_cut_runs_again` in the simulator is expected to fail.
