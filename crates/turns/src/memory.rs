//! Shares a host's memory between tenants, as their calls really take it.
//!
//! The total never passes the budget. Anybody may fill the common part, which is most of it. The
//! rest is for tenants within an equal share of the common part, and for a call that is alone.
//!
//! A call that has started is never stopped to make room, so shortage falls on newcomers. Each starts
//! only with what its service has lately needed, and leaves some of the common part for growth.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::activation::ActivationId;
use torpor_model::{Instant, Name, ServiceId};

/// The part of the budget that is not common, and the part of the common one that no start takes.
const RESERVE_DIVISOR: u64 = 8;
/// Less growth than this is not remembered.
const GROWTH_BYTES_MIN: u64 = 1 << 20;
/// Refused calls teach nothing, so a peak that can refuse them has to lapse.
const PEAK_LIFE: Duration = Duration::from_secs(10);
const PEAKS_MAX: usize = 1024;

pub struct Memory {
    budget_bytes: u64,
    total_bytes: u64,
    calls: BTreeMap<ActivationId, Holding>,
    /// Only those that hold something.
    tenants: BTreeMap<Name, u64>,
    /// What the calls of a service have lately grown to, and when that lapses.
    peaks: BTreeMap<ServiceId, (u64, Instant)>,
    /// The time of the latest admission.
    now: Instant,
}

struct Holding {
    service: ServiceId,
    needed_bytes: u64,
    held_bytes: u64,
    /// It holds more while it has not taken all that was set aside.
    taken_bytes: u64,
}

impl Memory {
    pub fn new(budget_bytes: u64) -> Memory {
        let (total_bytes, calls, tenants, peaks, now) = Default::default();
        Memory { budget_bytes, total_bytes, calls, tenants, peaks, now }
    }

    /// Sets aside what a call needs to start, or what it is likely to grow to. Either way, the call
    /// must be released.
    #[must_use]
    pub fn admit(
        &mut self,
        id: ActivationId,
        service: &ServiceId,
        needed_bytes: u64,
        now: Instant,
    ) -> bool {
        self.now = now;
        let bytes = needed_bytes.max(self.peak(service));
        let service = service.clone();
        self.calls.insert(id, Holding { service, needed_bytes, held_bytes: 0, taken_bytes: 0 });
        self.hold(id, bytes, less_reserve(less_reserve(self.budget_bytes)))
    }

    /// Draws first on what was set aside. A call that is released gets nothing.
    #[must_use]
    pub fn take(&mut self, id: ActivationId, bytes: u64) -> bool {
        let Some(call) = self.calls.get(&id) else { return false };
        let taken_bytes = call.taken_bytes.saturating_add(bytes);
        let more = taken_bytes.saturating_sub(call.held_bytes);
        if !self.hold(id, more, less_reserve(self.budget_bytes)) {
            return false;
        }
        let call = self.calls.get_mut(&id).expect("just found");
        call.taken_bytes = taken_bytes;
        if more > 0 && taken_bytes >= call.needed_bytes + GROWTH_BYTES_MIN {
            let service = call.service.clone();
            self.remember(service, |peak| peak.max(taken_bytes));
        }
        true
    }

    fn hold(&mut self, id: ActivationId, more: u64, common_bytes: u64) -> bool {
        if more == 0 {
            return true;
        }
        let call = self.calls.get_mut(&id).expect("it is not released");
        let held = self.tenants.get(&call.service.tenant).copied();
        let share = common_bytes / (self.tenants.len() as u64 + u64::from(held.is_none()));
        let modest = held.unwrap_or(0).saturating_add(more) <= share;
        let alone = call.held_bytes == self.total_bytes;
        let ceiling = if modest || alone { self.budget_bytes } else { common_bytes };
        if more > ceiling.saturating_sub(self.total_bytes) {
            return false;
        }
        self.tenants.insert(call.service.tenant.clone(), held.unwrap_or(0) + more);
        self.total_bytes += more;
        call.held_bytes += more;
        true
    }

    /// Says how much the call took.
    pub fn release(&mut self, id: ActivationId) -> u64 {
        let Some(call) = self.calls.remove(&id).filter(|call| call.held_bytes > 0) else {
            return 0;
        };
        self.total_bytes -= call.held_bytes;
        let held = self.tenants.get_mut(&call.service.tenant).expect("it holds something");
        *held -= call.held_bytes;
        if *held == 0 {
            self.tenants.remove(&call.service.tenant);
        }
        // One small call among large ones lowers the peak only a little.
        if self.peaks.contains_key(&call.service) {
            self.remember(call.service, |peak| call.taken_bytes.max(less_reserve(peak)));
        }
        call.taken_bytes
    }

    pub fn free_bytes(&self) -> u64 {
        self.budget_bytes - self.total_bytes
    }

    fn peak(&self, service: &ServiceId) -> u64 {
        self.peaks.get(service).filter(|(_, lapses)| self.now < *lapses).map_or(0, |it| it.0)
    }

    fn remember(&mut self, service: ServiceId, change: impl FnOnce(u64) -> u64) {
        let peak = (change(self.peak(&service)), self.now + PEAK_LIFE);
        self.peaks.insert(service, peak);
        if self.peaks.len() > PEAKS_MAX {
            let mut lapses: Vec<_> = self.peaks.values().map(|(_, lapses)| *lapses).collect();
            let middle = *lapses.select_nth_unstable(PEAKS_MAX / 2).1;
            self.peaks.retain(|_, (_, lapses)| *lapses > middle);
        }
    }
}

fn less_reserve(bytes: u64) -> u64 {
    bytes - bytes / RESERVE_DIVISOR
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn admit_at(memory: &mut Memory, id: u64, tenant: &str, bytes: u64, now: Instant) -> bool {
        let service = ServiceId { tenant: tenant.parse().unwrap(), service: "s".parse().unwrap() };
        let admitted = memory.admit(ActivationId(id), &service, bytes, now);
        if !admitted {
            memory.release(ActivationId(id));
        }
        admitted
    }

    fn admit(memory: &mut Memory, id: u64, tenant: &str, bytes: u64) -> bool {
        admit_at(memory, id, tenant, bytes, Instant(0))
    }

    #[test]
    fn a_lone_call_may_have_it_all_and_a_lone_tenant_most() {
        let mut memory = Memory::new(800);
        assert!(admit(&mut memory, 0, "a", 100));
        assert!(memory.take(ActivationId(0), 60) && memory.take(ActivationId(0), 740));
        assert!(!memory.take(ActivationId(0), 1));
        memory.release(ActivationId(0));
        assert_eq!((1..100).filter(|id| admit(&mut memory, *id, "a", 10)).count(), 61);
        assert!(memory.take(ActivationId(1), 100) && !memory.take(ActivationId(1), 1));
    }

    #[test]
    fn calls_that_would_not_fit_once_grown_are_refused() {
        let mut memory = Memory::new(100 * MIB);
        assert!(admit(&mut memory, 0, "a", MIB) && memory.take(ActivationId(0), 5 * MIB));
        let started: Vec<_> = (1..100).filter(|id| admit(&mut memory, *id, "a", MIB)).collect();
        assert_eq!(started.len(), 14);
        assert!(started.iter().all(|id| memory.take(ActivationId(*id), 5 * MIB)));
    }

    #[test]
    fn one_large_call_does_not_keep_its_service_out() {
        let mut memory = Memory::new(100 * MIB);
        assert!(admit(&mut memory, 0, "a", MIB) && memory.take(ActivationId(0), 100 * MIB));
        memory.release(ActivationId(0));
        assert!(admit(&mut memory, 1, "b", MIB) && !admit(&mut memory, 2, "a", MIB));
        assert!(admit_at(&mut memory, 3, "a", MIB, Instant(0) + PEAK_LIFE));
        assert!(memory.take(ActivationId(3), MIB) && memory.release(ActivationId(3)) == MIB);
    }

    #[test]
    fn no_hog_shuts_out_a_modest_tenant() {
        let mut memory = Memory::new(100_000);
        for id in 0..5000 {
            admit(&mut memory, id, &format!("hog{}", id / 1000), 1000);
            assert!(memory.total_bytes <= memory.budget_bytes);
        }
        assert!(admit(&mut memory, u64::MAX, "modest", 500));
    }
}
