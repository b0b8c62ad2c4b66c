//! This machine's clocks.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use torpor_model::Instant;

/// `CLOCK_BOOTTIME`, which all processes share and which runs on while the machine is suspended.
pub fn now() -> Instant {
    Instant(0) + read(ClockId::Boottime)
}

pub(crate) fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Times the steps of one thread in CPU time, so that a busy or paused machine costs them nothing.
///
/// The CPU clock takes a system call, so short steps are timed by the wall. Both clocks can only
/// overstate: one has the machine's other work, and the other up to [`STALE`] of the thread's.
#[derive(Default)]
pub(crate) struct Stopwatch {
    read_at: Instant,
    cpu: Duration,
}

const SHORT: Duration = Duration::from_micros(200);
const STALE: Duration = Duration::from_micros(500);

impl Stopwatch {
    pub fn start(&mut self, now: Instant) {
        if now - self.read_at > STALE {
            self.lap(now);
        }
    }

    pub fn stop(&mut self, start: Instant, now: Instant) -> Duration {
        let wall = now - start;
        if wall < SHORT { wall } else { wall.min(self.lap(now)) }
    }

    fn lap(&mut self, now: Instant) -> Duration {
        let cpu = read(ClockId::ThreadCPUTime);
        self.read_at = now;
        cpu - std::mem::replace(&mut self.cpu, cpu)
    }
}
