//! Whether a transfer keeps up a least rate.
//!
//! The time since its last byte cannot tell: the kernel takes a steady download in large steps, and a trickle
//! never pauses. So each byte buys some time.

use std::time::Duration;

use tokio::time::Instant;

const BYTES_PER_SECOND_MIN: u32 = 8 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Headway {
    lasts_until: Instant,
}

impl Headway {
    pub fn until(lasts_until: Instant) -> Headway {
        Headway { lasts_until }
    }

    /// No number of bytes pays for a longer pause than `pause_max`.
    pub fn add(&mut self, bytes: usize, pause_max: Duration, now: Instant) {
        let bought = Duration::from_secs(bytes as u64) / BYTES_PER_SECOND_MIN;
        self.lasts_until = (self.lasts_until.max(now) + bought).min(now + pause_max);
    }

    pub fn lasts(self, now: Instant) -> bool {
        now < self.lasts_until
    }
}
