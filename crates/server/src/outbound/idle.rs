//! Connections that are kept for a next request: a bounded number for the whole node, and briefly.
//!
//! No connection ever serves two tenants, because a server may tie what it knows to the connection.
//! Each expires well before its server would close it: a request that crosses the close fails, and
//! must not be sent again.

use std::collections::BTreeMap;
use std::time::Duration;

use http::HeaderMap;
use torpor_model::Instant;
use torpor_model::grants::Origin;
use torpor_model::tenant::Owner;

/// What a server is taken to wait for a next request, unless it says. Few can be set to less.
const SERVER_TIMEOUT_ASSUMED: Duration = Duration::from_secs(1);
pub(super) const IDLE_TIME_MAX: Duration = Duration::from_secs(3);
pub(super) const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

pub(super) type Place = (Owner, Origin);

/// How long after the head of a response its connection may take another request.
///
/// Half of the server's timeout is left for coarse timers and delays. That timeout may have begun
/// when the head left, and ends when the request arrives, which takes a round trip off.
pub(super) fn reusable_for(response: &HeaderMap, round_trip: Duration) -> Duration {
    let lines = response.get_all("keep-alive").iter().filter_map(|line| line.to_str().ok());
    let timeouts = lines.flat_map(|line| line.split([',', ';'])).filter_map(|parameter| {
        let (name, value) = parameter.split_once('=')?;
        let seconds = value.trim().trim_matches('"').parse().ok()?;
        let timeout = Duration::try_from_secs_f64(seconds).ok()?;
        name.trim().eq_ignore_ascii_case("timeout").then_some(timeout)
    });
    let timeout = timeouts.min().unwrap_or(SERVER_TIMEOUT_ASSUMED);
    (timeout / 2).saturating_sub(round_trip).min(IDLE_TIME_MAX)
}

pub(super) struct Idle<T> {
    count_max: usize,
    number: u64,
    by_place: BTreeMap<(Place, u64), (T, Instant)>,
    by_expiry: BTreeMap<(Instant, u64), Place>,
}

impl<T> Idle<T> {
    pub fn new(count_max: usize) -> Idle<T> {
        Idle { count_max, number: 0, by_place: BTreeMap::new(), by_expiry: BTreeMap::new() }
    }

    pub fn put(&mut self, place: Place, connection: T, expiry: Instant, now: Instant) {
        self.number += 1;
        self.by_place.insert((place.clone(), self.number), (connection, expiry));
        self.by_expiry.insert((expiry, self.number), place);
        self.sweep(now);
    }

    /// The newest, so that those which are not needed grow old.
    pub fn take(&mut self, place: &Place, now: Instant) -> Option<T> {
        self.sweep(now);
        let all = (place.clone(), 0)..=(place.clone(), u64::MAX);
        let (&(_, number), &(_, expiry)) = self.by_place.range(all).next_back()?;
        let place = self.by_expiry.remove(&(expiry, number))?;
        self.by_place.remove(&(place, number)).map(|(connection, _)| connection)
    }

    pub fn sweep(&mut self, now: Instant) {
        while let Some(first) = self.by_expiry.first_entry()
            && (self.by_place.len() > self.count_max || now >= first.key().0)
        {
            let ((_, number), place) = first.remove_entry();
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
        let [ours, theirs, next_owners] =
            ["a", "b", "a@1"].map(|it| (it.to_owned().try_into().unwrap(), origin.clone()));
        let (mut idle, now) = (Idle::new(2), Instant(0));
        let (soon, late) = (now + IDLE_TIME_MAX / 2, now + IDLE_TIME_MAX);
        (1..=3).for_each(|connection| idle.put(ours.clone(), connection, late, now));
        assert_eq!([theirs, next_owners].map(|it| idle.take(&it, now)), [None; 2]);
        assert_eq!([(); 3].map(|()| idle.take(&ours, now)), [Some(3), Some(2), None]);
        idle.put(ours.clone(), 4, late, now);
        idle.put(ours.clone(), 5, soon, now);
        assert_eq!([(); 2].map(|()| idle.take(&ours, soon)), [Some(4), None]);
    }

    #[test]
    fn a_connection_is_given_up_well_before_its_server_closes_it() {
        for (keep_alive, milliseconds) in [
            ("timeout=2", 950),
            ("max=1, Timeout = \"4\"", 1950),
            ("timeout=60", 3000),
            ("timeout=0", 0),
            ("timeout=0.5, timeout=9", 200),
            ("timeout=-1, timeout=1e99, max=7", 450),
        ] {
            let headers = [("keep-alive".parse().unwrap(), keep_alive.parse().unwrap())];
            let time = reusable_for(&HeaderMap::from_iter(headers), Duration::from_millis(50));
            assert_eq!(time.as_millis(), milliseconds, "{keep_alive}");
        }
    }
}
