//! Readings of one machine's monotonic clock, and what the wall clocks of several say together.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Nanoseconds on one machine's `CLOCK_BOOTTIME`, or on a simulated clock.
///
/// Readings from different machines cannot be compared. Subtraction stops at zero.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Instant(pub u64);

impl Instant {
    pub const NEVER: Instant = Instant(u64::MAX);
}

/// A time that passes between a node's core and its driver or its cell hosts.
///
/// Those read the machine's clock. The core's own runs ahead of that by the pauses that it has leapt over,
/// so the core must convert each time that it gives or takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MachineTime(pub Instant);

impl MachineTime {
    pub const NEVER: MachineTime = MachineTime(Instant::NEVER);
}

/// The present lies within it, if most wall clocks are right. It is wide while they disagree.
///
/// It has no default: where too few clocks are heard there is none, and whatever needs one waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WallInterval {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

impl WallInterval {
    pub fn at(unix_ms: u64) -> WallInterval {
        WallInterval { earliest_ms: unix_ms, latest_ms: unix_ms }
    }

    pub fn has_passed(self, unix_ms: u64) -> bool {
        unix_ms <= self.earliest_ms
    }

    /// A wait that counts from this, and ends once it [has passed](Self::has_passed), is never too short.
    pub fn start_of_wait(self) -> u64 {
        self.latest_ms
    }

    pub fn after(self, span: Duration) -> WallInterval {
        let span_ms = span.as_millis() as u64;
        WallInterval {
            earliest_ms: self.earliest_ms + span_ms,
            latest_ms: self.latest_ms + span_ms,
        }
    }
}

fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub<Duration> for Instant {
    type Output = Instant;

    fn sub(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_sub(nanos(duration)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}
