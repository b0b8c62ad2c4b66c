//! Which services have lately run without a wake, as all call threads can tell without the core.
//!
//! It only orders lines, so a service that another has pushed out of its place loses nothing but time.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::fast::RandomState;
use torpor_model::{Instant, ServiceId};

const PLACES: usize = 1 << 14;
/// A service is warm until the end of the next period, and a host keeps its code for longer.
const PERIOD: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(super) struct Warmth {
    /// Half of a service's hash, plus the period. The other half chooses the place.
    marks: Arc<[AtomicU32]>,
    hasher: RandomState,
}

impl Warmth {
    pub fn new() -> Warmth {
        let marks = (0..PLACES).map(|_| AtomicU32::new(0)).collect();
        Warmth { marks, hasher: RandomState::default() }
    }

    pub fn ran_warm(&self, service: &ServiceId, now: Instant) {
        let (place, mark) = self.mark(service, now);
        // Each write takes the place out of the other threads' caches.
        if place.load(Relaxed) != mark {
            place.store(mark, Relaxed);
        }
    }

    pub fn is_warm(&self, service: &ServiceId, now: Instant) -> bool {
        let (place, mark) = self.mark(service, now);
        mark.wrapping_sub(place.load(Relaxed)) <= 1
    }

    fn mark(&self, service: &ServiceId, now: Instant) -> (&AtomicU32, u32) {
        let (hash, period) = (self.hasher.hash_one(service), now.0 / PERIOD.as_nanos() as u64);
        (&self.marks[hash as usize % PLACES], ((hash >> 32) + period) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_service_is_warm_for_a_period_at_least_and_two_at_most() {
        let service = |host| ServiceId::from_host(host, "c").unwrap();
        let (warmth, start) = (Warmth::new(), Instant(1 << 40));
        warmth.ran_warm(&service("a.t.c"), start);
        let is_warm = |periods| warmth.is_warm(&service("a.t.c"), start + periods * PERIOD);
        assert_eq!([0, 1, 2].map(is_warm), [true, true, false]);
        assert!(!warmth.is_warm(&service("b.t.c"), start));
    }
}
