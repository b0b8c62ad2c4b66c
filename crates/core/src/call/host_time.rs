//! For how long a guest has had at least one host call open. Those that overlap count once.

use std::time::Duration;

use torpor_model::Instant;

#[derive(Default)]
pub(super) struct HostTime {
    past: Duration,
    open_since: Option<Instant>,
}

impl HostTime {
    pub fn set(&mut self, is_any_open: bool, now: Instant) {
        *self = HostTime { past: self.total(now), open_since: is_any_open.then_some(now) };
    }

    pub fn total(&self, now: Instant) -> Duration {
        self.past + (now - self.open_since.unwrap_or(now))
    }
}
