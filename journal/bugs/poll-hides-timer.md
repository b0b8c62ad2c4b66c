# `poll` left out an elapsed timer

**Found by** a tester of the cell host.

**How it showed.** A guest with an unanswered request polled its input beside a timer of 100 ms. The timer was not reported for 2 s, until the input ended.

**Cause.** An elapsed timer counted as not ready, to make the guest yield to its requests first. If anything else was ready, `poll` returned without that yield, and without the timer.

**Fix.** `poll` gathers all that is ready, and yields first only if those are all timers.

**Cost.** None.

**Test.** `a_poll_reports_an_elapsed_timer_beside_what_else_is_ready`.
