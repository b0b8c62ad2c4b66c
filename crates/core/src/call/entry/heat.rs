//! Which services of other nodes' shards this entry calls often, found in fixed memory.
//!
//! Services that share a slot wear down each other's count, so a count is never too high, and one
//! that has most of its slot's calls still shows.
//!
//! It also knows the tenants for which this node has no room itself, so that a sublease holder would not help.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::{Instant, Name};
use torpor_state::map::Hash;

const SLOTS: usize = 4096;
const WINDOW: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(in crate::call) struct Heat {
    /// Empty until the first call.
    slots: Vec<Slot>,
    /// When this node was last too full for each tenant. The calls of a window bound it.
    full: BTreeMap<Name, Instant>,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    service: u64,
    count: u32,
    until: Instant,
}

impl Heat {
    /// Returns the service's count in this half second.
    pub fn add(&mut self, Hash(service): Hash, weight: u32, now: Instant) -> u32 {
        self.slots.resize(SLOTS, Slot::default());
        let slot = &mut self.slots[service as usize % SLOTS];
        if now >= slot.until || (slot.service != service && slot.count < weight) {
            *slot = Slot { service, count: 0, until: now + WINDOW };
        }
        if slot.service != service {
            slot.count -= weight;
            return 0;
        }
        slot.count = slot.count.saturating_add(weight);
        slot.count
    }

    pub fn note_full_here(&mut self, tenant: &Name, now: Instant) {
        self.full.insert(tenant.clone(), now);
    }

    pub fn was_full_here(&self, tenant: &Name) -> bool {
        self.full.contains_key(tenant)
    }

    pub fn tick(&mut self, now: Instant) {
        self.full.retain(|_, at| now - *at < WINDOW);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_service_shows_among_others_of_its_slot_and_they_do_not() {
        let (mut heat, now) = (Heat::default(), Instant(0));
        for other in 1..100 {
            assert!(heat.add(Hash(other * SLOTS as u64), 1, now) <= 1);
            (0..2).for_each(|_| _ = heat.add(Hash(0), 1, now));
        }
        assert!(heat.add(Hash(0), 1, now) > 90);
        assert_eq!(heat.add(Hash(0), 1, now + WINDOW), 1);
    }
}
