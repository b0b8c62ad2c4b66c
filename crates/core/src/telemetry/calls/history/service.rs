//! One service's counts on one node.

use std::ops::RangeInclusive;

use torpor_model::{Generation, Instant, Name};

use super::series::Series;
use super::sharing::Sharer;
use crate::telemetry::calls::record::Kind;

/// Its place in a table that is half empty.
pub(super) const SERVICE_BYTES: usize = 2 * size_of::<(Name, Service)>();

pub(super) struct Service {
    pub counts: Series<Kind>,
    pub last_called: Instant,
}

impl Service {
    pub fn new(whole_from: u64) -> Service {
        Service { counts: Series::new(whole_from), last_called: Instant(0) }
    }

    /// Returns whether anything is left.
    pub fn expire(&mut self, kept: &RangeInclusive<u64>, called_from: Instant) -> bool {
        self.counts.retain(|place| kept.contains(&place.start));
        self.last_called > called_from
    }

    /// The same.
    pub fn forget(&mut self, up_to: Generation) -> bool {
        self.counts.retain(|place| place.owner > up_to);
        !self.counts.is_empty()
    }
}

impl Sharer for Service {
    fn bytes(&self) -> usize {
        SERVICE_BYTES + self.counts.bytes()
    }

    fn last_called(&self) -> Instant {
        self.last_called
    }

    fn shrink(&mut self, bytes_max: usize) {
        self.counts.shrink(bytes_max.saturating_sub(SERVICE_BYTES));
    }
}
