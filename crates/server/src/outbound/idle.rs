//! Connections that are kept for a next request: a bounded number for the whole node, and briefly.
//!
//! No connection ever serves two tenants, because a server may tie what it knows to the connection.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::grants::Origin;
use torpor_model::{Instant, Name};

/// Below the five seconds after which common servers close, as a request that meets a closing
/// connection fails, and must not be sent again.
const IDLE_TIME_MAX: Duration = Duration::from_secs(3);
pub(super) const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

pub(super) type Place = (Name, Origin);

pub(super) struct Idle<T> {
    count_max: usize,
    number: u64,
    by_place: BTreeMap<(Place, u64), T>,
    by_age: BTreeMap<u64, (Place, Instant)>,
}

impl<T> Idle<T> {
    pub fn new(count_max: usize) -> Idle<T> {
        Idle { count_max, number: 0, by_place: BTreeMap::new(), by_age: BTreeMap::new() }
    }

    pub fn put(&mut self, place: Place, connection: T, now: Instant) {
        self.number += 1;
        self.by_place.insert((place.clone(), self.number), connection);
        self.by_age.insert(self.number, (place, now));
        self.sweep(now);
    }

    /// The newest, so that those which are not needed grow old.
    pub fn take(&mut self, place: &Place, now: Instant) -> Option<T> {
        self.sweep(now);
        let all = (place.clone(), 0)..=(place.clone(), u64::MAX);
        let number = self.by_place.range(all).next_back()?.0.1;
        let (place, _) = self.by_age.remove(&number)?;
        self.by_place.remove(&(place, number))
    }

    pub fn sweep(&mut self, now: Instant) {
        while let Some(oldest) = self.by_age.first_entry()
            && (self.by_place.len() > self.count_max || now - oldest.get().1 >= IDLE_TIME_MAX)
        {
            let (number, (place, _)) = oldest.remove_entry();
            self.by_place.remove(&(place, number));
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::call::Scheme;

    use super::*;

    #[test]
    fn connections_are_one_tenants_few_and_young() {
        let origin = Origin::new(Scheme::Http, "a.test").unwrap();
        let [ours, theirs] = ["a", "b"].map(|it| (it.parse().unwrap(), origin.clone()));
        let (mut idle, now) = (Idle::new(2), Instant(0));
        (1..=3).for_each(|connection| idle.put(ours.clone(), connection, now));
        assert_eq!(idle.take(&theirs, now), None);
        assert_eq!([(); 3].map(|()| idle.take(&ours, now)), [Some(3), Some(2), None]);
        idle.put(ours.clone(), 4, now);
        assert_eq!(idle.take(&ours, now + IDLE_TIME_MAX), None);
    }
}
