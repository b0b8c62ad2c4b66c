//! What the gate publishes: the tenants whose calls the edge is to refuse unread, beyond a rate for each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use torpor_model::call::Call;
use torpor_model::{Instant, Name};

/// Calls come in batches, so a tenant may save up this much of its rate, and a few calls in any case.
const BURST: Duration = Duration::from_millis(20);
const BURST_CALLS_MIN: u32 = 4;

/// All of a driver's threads may ask the same one.
#[derive(Debug, Default)]
pub struct Door {
    pub(super) tenants: BTreeMap<Name, Pace>,
    /// It is open from then on, in case the next one is delayed.
    pub(crate) valid_until: Instant,
}

#[derive(Debug)]
pub(super) struct Pace {
    /// Only these are held back.
    pub services: BTreeSet<Name>,
    pub holds_keys: bool,
    /// Between two calls.
    pub interval: Duration,
    /// Until when the calls so far have used the rate up. Each door takes it over from the last.
    pub used_until: Arc<AtomicU64>,
}

impl Door {
    /// Needs only the call's head.
    pub fn admits(&self, call: &Call, now: Instant) -> bool {
        let applies = |pace: &&Pace| {
            now < self.valid_until
                && (call.key.is_none() || pace.holds_keys)
                && pace.services.contains(&call.service.service)
        };
        self.tenants.get(&call.service.tenant).filter(applies).is_none_or(|pace| pace.take(now))
    }
}

impl Pace {
    fn take(&self, now: Instant) -> bool {
        let earliest = now - BURST.max(BURST_CALLS_MIN * self.interval);
        let take = |until| {
            (Instant(until) <= now).then(|| (Instant(until).max(earliest) + self.interval).0)
        };
        self.used_until.fetch_update(Relaxed, Relaxed, take).is_ok()
    }
}
