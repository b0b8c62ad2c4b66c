//! The memory that `h2` holds for the HTTP/2 streams that it has reset.
//!
//! It remembers each for some seconds, in a table that never shrinks. So the busiest time counts.

use std::time::Duration;

use tokio::time::Instant;

const REMEMBERED_FOR: Duration = Duration::from_secs(5);
const REMEMBERED_MAX: usize = 8192;
const STREAM_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Resets {
    /// When the present period began, and the resets in it.
    period: Option<(Instant, usize)>,
    most: usize,
}

impl Resets {
    pub fn add(&mut self, resets: usize, now: Instant) {
        self.period.take_if(|(began, _)| now >= *began + REMEMBERED_FOR);
        let (_, count) = self.period.get_or_insert((now, 0));
        *count += resets;
        self.most = self.most.max(*count).min(REMEMBERED_MAX);
    }

    pub fn bytes(&self) -> usize {
        self.most * STREAM_BYTES
    }
}
