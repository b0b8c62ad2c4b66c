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
