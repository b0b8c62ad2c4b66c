//! For events that can come once per call: leaving one out must cost no lock and no formatting.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Lets one through in each period of the log.
#[derive(Default)]
pub(crate) struct Throttle {
    closed_until: AtomicU64,
}

impl Throttle {
    pub const fn new() -> Throttle {
        Throttle { closed_until: AtomicU64::new(0) }
    }

    pub fn passes(&self) -> bool {
        let now = torpor_cell::now();
        let close = |until| (now.0 >= until).then(|| (now + super::PERIOD).0);
        self.closed_until.fetch_update(Relaxed, Relaxed, close).is_ok()
    }
}
