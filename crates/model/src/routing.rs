//! The answer to `GET /v1/map`, and the rule by which a balancer bounds each node's load.
//!
//! A service's *position* is the upper 32 bits of its hash. A balancer sends a call to the home of that
//! position. For a busy service it first adds a random offset below the service's [`spread`], so that
//! the calls are shared by the homes of the ranges that follow.
//!
//! Each position also has a *second*, which is another holder. It gets the calls while the home [is much slower](prefers_second).

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::domain::Host;
use crate::{Name, ServiceId};

/// How many positions there are.
pub const POSITIONS: u64 = 1 << 32;
/// One service gives a node at most one part in this many of the mean node's calls.
pub const LOAD_PARTS: u64 = 8;
/// A service is spread only so far that each node gets this many of its calls a second. With fewer than
/// 32, a node that is no replica would forward them.
pub const CALLS_PER_NODE_MIN: u64 = 40;

/// In the answer of `/readyz`: the node's `call_delay_ms`.
pub const DELAY_HEADER: &str = "torpor-node-delay-ms";
/// The home keeps all its calls up to this percentage of the second's delay, and so much more.
pub const HOME_BONUS_PERCENT: u64 = 130;
pub const HOME_BONUS_MS: u64 = 2;
/// A position's remainder by this is its *lot*, and the quotient picks its second.
pub const LOTS: u64 = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutingMap {
    pub members: Vec<RoutedMember>,
    /// Ordered by `start`, and the first starts at zero.
    pub ranges: Vec<RoutedRange>,
}

/// An item of `GET /v1/map/domains`. The custom domain has its service's position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutedDomain {
    pub host: Host,
    pub tenant: Name,
    pub service: Name,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutedMember {
    pub name: Name,
    pub peer: String,
}

/// The positions from `start` to that of the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutedRange {
    pub start: u32,
    pub home: Name,
    /// The replicas, among which is the home.
    pub holders: Vec<Name>,
}

pub fn position(service: &ServiceId) -> u32 {
    let hash = xxh3_64(format!("{}\0{}\0", service.tenant, service.service).as_bytes());
    (hash >> u32::BITS) as u32
}

impl RoutingMap {
    pub fn range_at(&self, position: u32) -> &RoutedRange {
        &self.ranges[self.ranges.partition_point(|range| range.start <= position) - 1]
    }
}

impl RoutedRange {
    /// The holders that can be seconds.
    pub fn others(&self) -> impl Iterator<Item = &Name> + Clone {
        self.holders.iter().filter(|it| **it != self.home)
    }

    pub fn second(&self, position: u32) -> Option<&Name> {
        let turn = (position as usize / LOTS as usize).checked_rem(self.others().count())?;
        self.others().nth(turn)
    }
}

/// Services move one by one as their home gets slower, and all have moved at twice its bonus. So a home and its
/// seconds do not pass all their calls back and forth, and a service's code stays warm in one place.
pub fn prefers_second(position: u32, home_delay_ms: u64, second_delay_ms: u64) -> bool {
    let weighed = home_delay_ms * (LOTS + u64::from(position) % LOTS) / (2 * LOTS);
    weighed > second_delay_ms * HOME_BONUS_PERCENT / 100 + HOME_BONUS_MS
}

/// Whether a home loses all its calls to seconds with that delay.
pub fn is_avoided(home_delay_ms: u64, second_delay_ms: u64) -> bool {
    prefers_second(0, home_delay_ms, second_delay_ms)
}

/// Over how many positions a service is spread that had `calls` of `all_calls` in the last second.
/// Zero if its home can take them all.
pub fn spread(calls: u64, all_calls: u64, members: u64) -> u64 {
    let even = POSITIONS * LOAD_PARTS * calls / all_calls.max(1);
    let worthwhile = POSITIONS / members * calls / CALLS_PER_NODE_MIN;
    Some(even.min(worthwhile).min(POSITIONS)).filter(|it| *it > POSITIONS / members).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_home_loses_its_services_gradually_and_none_among_equals() {
        let moved = |home, second| (0..128).filter(|it| prefers_second(*it, home, second)).count();
        assert_eq!([moved(2, 0), moved(15, 10), moved(500, 500), moved(0, 50)], [0; 4]);
        assert_eq!([moved(24, 10), moved(32, 10), moved(6, 0)], [85, 128, 128]);
    }

    #[test]
    fn a_service_spreads_only_when_it_has_a_large_share_and_many_calls() {
        let nodes = |calls, all_calls| spread(calls, all_calls, 64) / (POSITIONS / 64);
        assert_eq!(nodes(30, 30), 0);
        assert_eq!(nodes(90, 48_000), 0);
        assert_eq!(nodes(750, 48_000), 8);
        assert_eq!(nodes(400, 400), 10);
        assert_eq!(nodes(7200, 48_000), 64);
    }
}
