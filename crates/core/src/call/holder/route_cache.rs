//! The current generations of recently called services, "no such service" included.
//!
//! It is kept in step with the applied state, so it needs no expiry. When it is over its bound, it
//! drops the oldest route that was not used since it was last passed over.

use std::collections::VecDeque;
use std::sync::Arc;

use torpor_model::ServiceId;
use torpor_state::Route;
use torpor_state::map::GroupId;

use crate::timed::NameTable;

/// What a route takes in memory beyond its encoded size, roughly.
const ROUTE_OVERHEAD_BYTES: usize = 768;
/// A variable's share of a tree node, and its two allocations.
const VARIABLE_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub(in crate::call) struct RouteCache {
    slots: NameTable<ServiceId, Slot>,
    oldest_first: VecDeque<ServiceId>,
    bytes: usize,
}

struct Slot {
    /// None for a service that never existed.
    route: Option<Arc<Route>>,
    /// The shard whose rows it is in step with.
    shard: GroupId,
    used: bool,
}

fn weight(route: &Option<Arc<Route>>) -> usize {
    let release = route.as_ref().and_then(|record| record.release.as_ref());
    let variables = release.map_or(0, |release| {
        let canary = release.canary.as_ref();
        release.stable.variables.len() + canary.map_or(0, |it| it.revision.variables.len())
    });
    ROUTE_OVERHEAD_BYTES + variables * VARIABLE_OVERHEAD_BYTES + torpor_state::size_of(route)
}

impl RouteCache {
    pub fn get(&mut self, service: &ServiceId) -> Option<Option<Arc<Route>>> {
        let slot = self.slots.get_mut(service)?;
        slot.used = true;
        Some(slot.route.clone())
    }

    pub fn contains(&self, service: &ServiceId) -> bool {
        self.slots.contains_key(service)
    }

    pub fn retain(&mut self, keeps: impl Fn(GroupId, &ServiceId) -> bool) {
        let dropped = self.slots.extract_if(.., |service, slot| !keeps(slot.shard, service));
        self.bytes -= dropped.map(|(_, slot)| weight(&slot.route)).sum::<usize>();
        self.oldest_first.retain(|key| self.slots.contains_key(key));
    }

    /// Keeps the newer of `route` and what is there: a read can be ahead of the reported writes.
    pub fn put(
        &mut self,
        service: &ServiceId,
        shard: GroupId,
        route: Option<Arc<Route>>,
        bytes_max: usize,
    ) {
        let generation =
            |route: &Option<Arc<Route>>| route.as_ref().map(|record| record.generation);
        match self.slots.get_mut(service) {
            Some(slot) if generation(&slot.route) >= generation(&route) => return,
            Some(slot) => {
                self.bytes = self.bytes - weight(&slot.route) + weight(&route);
                slot.route = route;
            }
            None => {
                self.bytes += weight(&route);
                self.slots.insert(service.clone(), Slot { route, shard, used: false });
                self.oldest_first.push_back(service.clone());
            }
        }
        while self.bytes > bytes_max {
            let oldest = self.oldest_first.pop_front().expect("the bytes are in some route");
            let slot = self.slots.get_mut(&oldest).expect("each key has its slot");
            if std::mem::take(&mut slot.used) {
                self.oldest_first.push_back(oldest);
            } else {
                self.bytes -= weight(&slot.route);
                self.slots.swap_remove(&oldest);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn service(number: u32) -> ServiceId {
        ServiceId::from_host(&format!("s{number}.t.d"), "d").unwrap()
    }

    #[test]
    fn the_routes_of_one_shard_go_and_leave_their_room_to_others() {
        let (mut cache, bytes_max) = (RouteCache::default(), 4 * weight(&None));
        (0..4).for_each(|n| cache.put(&service(n), GroupId((n % 2).into()), None, bytes_max));
        cache.retain(|shard, _| shard != GroupId(0));
        (4..7).for_each(|n| cache.put(&service(n), GroupId(1), None, bytes_max));
        let kept: Vec<_> = (0..7).filter(|n| cache.contains(&service(*n))).collect();
        assert_eq!(kept, [3, 4, 5, 6]);
    }

    #[test]
    fn a_scan_stays_within_the_bound_and_spares_a_route_in_use() {
        let (mut cache, bytes_max) = (RouteCache::default(), 10 * weight(&None));
        for n in 0..100 {
            cache.put(&service(n), GroupId(1), None, bytes_max);
            assert!(cache.get(&service(0)).is_some());
        }
        assert_eq!(cache.slots.len(), 10);
    }
}
