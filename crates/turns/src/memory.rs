//! Shares a host's memory between tenants, as their calls really take it.
//!
//! The total never passes the budget. Anybody may fill the common part, which is most of it. The
//! rest is for tenants within an equal share of the common part, and for a call that is alone. When
//! such tenants draw on it, the largest calls of the largest tenant are evicted to refill it.

use std::collections::BTreeMap;

use torpor_model::Name;
use torpor_model::activation::ActivationId;

/// The part of the budget that is not common. Evictions keep half of it free.
const RESERVE_DIVISOR: u64 = 8;

pub struct Memory {
    budget_bytes: u64,
    total_bytes: u64,
    calls: BTreeMap<ActivationId, Holding>,
    /// Only those that hold something.
    tenants: BTreeMap<Name, u64>,
    /// A tenant within its share has asked for memory since there was last enough of it.
    wanted: bool,
}

struct Holding {
    tenant: Name,
    held_bytes: u64,
    /// Held since admission, and not yet taken.
    spare_bytes: u64,
}

impl Memory {
    pub fn new(budget_bytes: u64) -> Memory {
        let (total_bytes, calls, tenants, wanted) = Default::default();
        Memory { budget_bytes, total_bytes, calls, tenants, wanted }
    }

    /// Sets aside what a call needs to start. Either way, the call must be released.
    #[must_use]
    pub fn admit(&mut self, id: ActivationId, tenant: &Name, bytes: u64) -> bool {
        self.calls.insert(id, Holding { tenant: tenant.clone(), held_bytes: 0, spare_bytes: 0 });
        let admitted = self.take(id, bytes);
        let call = self.calls.get_mut(&id).expect("just inserted");
        call.spare_bytes = call.held_bytes;
        admitted
    }

    /// Draws first on what was set aside. A call that is released gets nothing.
    #[must_use]
    pub fn take(&mut self, id: ActivationId, bytes: u64) -> bool {
        let common_bytes = self.budget_bytes - self.reserve_bytes();
        let Some(call) = self.calls.get_mut(&id) else { return false };
        let more = bytes.saturating_sub(call.spare_bytes);
        if more > 0 {
            let held = self.tenants.get(&call.tenant).copied();
            let share = common_bytes / (self.tenants.len() as u64 + u64::from(held.is_none()));
            let modest = held.unwrap_or(0).saturating_add(more) <= share;
            self.wanted |= modest;
            let alone = call.held_bytes == self.total_bytes;
            let ceiling = if modest || alone { self.budget_bytes } else { common_bytes };
            if more > ceiling.saturating_sub(self.total_bytes) {
                return false;
            }
            self.tenants.insert(call.tenant.clone(), held.unwrap_or(0) + more);
            self.total_bytes += more;
            call.held_bytes += more;
        }
        call.spare_bytes -= bytes - more;
        true
    }

    /// Says how much the call held.
    pub fn release(&mut self, id: ActivationId) -> u64 {
        let Some(call) = self.calls.remove(&id).filter(|call| call.held_bytes > 0) else {
            return 0;
        };
        self.total_bytes -= call.held_bytes;
        let held = self.tenants.get_mut(&call.tenant).expect("it holds something");
        *held -= call.held_bytes;
        if *held == 0 {
            self.tenants.remove(&call.tenant);
        }
        call.held_bytes
    }

    /// A call to stop and release now. Ask after every turn, until there is none.
    pub fn victim(&mut self) -> Option<ActivationId> {
        self.wanted &= self.free_bytes() < self.reserve_bytes() / 2;
        if !self.wanted {
            return None;
        }
        let (tenant, _) = self.tenants.iter().max_by_key(|(_, held)| **held)?;
        let calls = self.calls.iter().filter(|(_, call)| call.tenant == *tenant);
        calls.max_by_key(|(_, call)| call.held_bytes).map(|(id, _)| *id)
    }

    pub fn free_bytes(&self) -> u64 {
        self.budget_bytes - self.total_bytes
    }

    fn reserve_bytes(&self) -> u64 {
        self.budget_bytes / RESERVE_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit(memory: &mut Memory, id: u64, tenant: &str, bytes: u64) -> bool {
        let admitted = memory.admit(ActivationId(id), &tenant.parse().unwrap(), bytes);
        if !admitted {
            memory.release(ActivationId(id));
        }
        admitted
    }

    #[test]
    fn a_lone_call_may_have_it_all_and_a_lone_tenant_most() {
        let mut memory = Memory::new(800);
        assert!(admit(&mut memory, 0, "a", 100));
        assert!(memory.take(ActivationId(0), 60) && memory.take(ActivationId(0), 740));
        assert!(!memory.take(ActivationId(0), 1));
        memory.release(ActivationId(0));
        assert_eq!((1..100).filter(|id| admit(&mut memory, *id, "a", 10)).count(), 70);
        assert_eq!(memory.victim(), None);
    }

    #[test]
    fn no_number_of_hogs_shuts_out_or_evicts_a_modest_tenant() {
        let mut memory = Memory::new(100_000);
        assert!(admit(&mut memory, 0, "modest", 500));
        for id in 1..5000 {
            admit(&mut memory, id, &format!("hog{}", id / 100), 1000);
            assert!(memory.total_bytes <= memory.budget_bytes);
            while let Some(victim) = memory.victim() {
                assert_ne!(victim, ActivationId(0));
                memory.release(victim);
            }
            assert!(admit(&mut memory, u64::MAX, "modest", 500));
            memory.release(ActivationId(u64::MAX));
        }
        (0..5000).for_each(|id| _ = memory.release(ActivationId(id)));
        assert_eq!((memory.total_bytes, memory.tenants.len()), (0, 0));
    }
}
