//! Shares a host's memory between tenants, as their calls really take it.
//!
//! The total never passes the budget. Anybody may fill the common part, which is most of it. The
//! rest is for tenants within an equal share of the common part, for a tenant's only call, and for a call that is alone.
//!
//! A call that has started is never stopped to make room, so shortage falls on newcomers. Each starts
//! only if there is room for what it and the others are likely to grow to. Such guesses never stand in
//! the way of real growth.
//!
//! A call that runs counts with all that it could touch. One that is *parked* counts only with what it has
//! touched, and takes the rest again before its next turn, as if it grew. Starts leave room for that.

mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use torpor_fair::Table;
use torpor_model::activation::ActivationId;
use torpor_model::{Instant, Name, ServiceId};

pub use self::waits::Growth;
use self::waits::Waits;

/// The part of the budget that is not common, and the part of the common one that no start takes.
const RESERVE_DIVISOR: u64 = 8;
/// The part of the budget that only the starts of small calls take.
const SPARE_DIVISOR: u64 = 64;
/// Less growth than this counts as none.
const GROWTH_BYTES_MIN: u64 = 1 << 20;
/// A guess is a moving mean over about this many calls.
const GUESS_CALLS: u64 = 8;
/// Refused calls teach nothing, so a guess that can refuse them has to lapse.
const GUESS_LIFE: Duration = Duration::from_secs(10);
const GUESSES_MAX: usize = 1024;
/// So many cells lie outside the budget, so that a small one has room for a few calls.
const UNCOUNTED_CELLS: RangeInclusive<u64> = 64..=256;

pub struct Memory {
    budget_bytes: u64,
    cell_bytes: u64,
    calls: BTreeMap<ActivationId, Holding>,
    /// The parked calls, by what they have given up.
    parked: BTreeSet<(u64, ActivationId)>,
    held: Tally,
    /// For each call, what it holds or is likely to.
    likely: Tally,
    /// By how much the calls of a service have lately grown, and when that lapses.
    guesses: BTreeMap<ServiceId, (u64, Instant)>,
    /// The time of the latest admission.
    now: Instant,
    waits: Waits,
}

struct Holding {
    service: ServiceId,
    needed_bytes: u64,
    likely_bytes: u64,
    taken_bytes: u64,
    cell_bytes: u64,
    /// What it has given up while it is parked.
    spared_bytes: u64,
    /// Its calls to other services that are not answered.
    callees: i32,
}

impl Holding {
    fn size(&self) -> u64 {
        self.taken_bytes.max(self.needed_bytes)
    }

    fn held(&self) -> u64 {
        self.size() + self.cell_bytes - self.spared_bytes
    }

    fn likely(&self) -> u64 {
        self.taken_bytes.max(self.likely_bytes) + self.cell_bytes - self.spared_bytes
    }

    fn growth(&self) -> u64 {
        Some(self.size() - self.needed_bytes).filter(|it| *it >= GROWTH_BYTES_MIN).unwrap_or(0)
    }
}

#[derive(Default)]
struct Tally {
    total_bytes: u64,
    /// Only those that have something.
    tenants: Table<Name, u64>,
}

impl Tally {
    fn of(&self, tenant: &Name) -> u64 {
        self.tenants.get(tenant).copied().unwrap_or(0)
    }

    fn is_within_share(&self, tenant: &Name, more: u64, common_bytes: u64) -> bool {
        let tenants = self.tenants.len() as u64 + u64::from(self.of(tenant) == 0);
        self.of(tenant).saturating_add(more) <= common_bytes / tenants
    }

    fn free_of(&self, ceiling_bytes: u64) -> u64 {
        ceiling_bytes.saturating_sub(self.total_bytes)
    }

    fn change(&mut self, tenant: &Name, from: u64, to: u64) {
        self.total_bytes = self.total_bytes - from + to;
        match self.tenants.get_full_mut(tenant) {
            Some((index, _, bytes)) if *bytes + to == from => {
                _ = self.tenants.swap_remove_index(index)
            }
            Some((_, _, bytes)) => *bytes = *bytes - from + to,
            None if to > 0 => _ = self.tenants.insert(tenant.clone(), to),
            None => {}
        }
    }
}

impl Memory {
    pub fn new(budget_bytes: u64) -> Memory {
        let (calls, parked, held, likely, guesses, now, waits) = Default::default();
        Memory { budget_bytes, cell_bytes: 0, calls, parked, held, likely, guesses, now, waits }
    }

    /// The part of the budget that no call holds or is likely to take.
    pub fn unused_bytes(&self) -> u64 {
        self.likely.free_of(self.budget_bytes)
    }

    /// Each call may use so much without asking.
    pub fn with_cells_of(self, cell_bytes: u64) -> Memory {
        Memory { cell_bytes, ..self }
    }

    /// Sets aside what a call needs to start.
    #[must_use]
    pub fn admit(
        &mut self,
        id: ActivationId,
        service: &ServiceId,
        needed_bytes: u64,
        now: Instant,
    ) -> bool {
        self.now = now;
        let (tenant, likely) = (&service.tenant, &self.likely);
        let common_bytes = self.start_bytes();
        // No guess takes a call into the reserve.
        let likely_bytes =
            needed_bytes.saturating_add(self.guess(service)).min(common_bytes).max(needed_bytes);
        let (least, most) = UNCOUNTED_CELLS.into_inner();
        let is_counted = self.calls.len() as u64
            >= (self.budget_bytes / self.cell_bytes.max(1)).clamp(least, most);
        let cell_bytes = if is_counted { self.cell_bytes } else { 0 };
        let bytes = likely_bytes.saturating_add(cell_bytes);
        // Beyond the common part, a tenant leaves as much free as it has, and room for a smaller call than its own.
        let spare_bytes = bytes.min(self.budget_bytes / SPARE_DIVISOR);
        let fits = !self.is_crowded_by(bytes.saturating_add(self.waits.wanted_bytes()))
            || ((likely.of(tenant) == 0 || likely.is_within_share(tenant, bytes, common_bytes))
                && likely.of(tenant) + bytes + spare_bytes
                    <= self.free_for_starts(self.budget_bytes))
            || (likely.total_bytes == 0 && needed_bytes <= self.budget_bytes);
        if fits {
            let (service, (taken_bytes, spared_bytes, callees)) =
                (service.clone(), Default::default());
            let call = Holding {
                service,
                needed_bytes,
                likely_bytes,
                taken_bytes,
                cell_bytes,
                spared_bytes,
                callees,
            };
            self.held.change(tenant, 0, call.held());
            self.likely.change(tenant, 0, call.likely());
            self.calls.insert(id, call);
        }
        fits
    }

    /// Draws first on what was set aside. A call that is released gets nothing.
    #[must_use]
    pub fn take(&mut self, id: ActivationId, bytes: u64) -> bool {
        let Some(call) = self.calls.get_mut(&id) else { return false };
        let (held, likely, growth) = (call.held(), call.likely(), call.growth());
        let resumed = bytes.min(call.spared_bytes);
        let bytes = bytes - resumed;
        let more = resumed + call.taken_bytes.saturating_add(bytes).saturating_sub(call.size());
        if more == 0 {
            call.taken_bytes += bytes;
            return true;
        }
        let ceiling_bytes = match held == self.held.total_bytes {
            true => self.budget_bytes,
            false => self.ceiling(&self.calls[&id], more, self.waits.favourite == Some(id)),
        };
        if more > self.held.free_of(ceiling_bytes) {
            return false;
        }
        let call = self.calls.get_mut(&id).expect("just found");
        call.taken_bytes += bytes;
        self.parked.remove(&(call.spared_bytes, id));
        call.spared_bytes -= resumed;
        self.parked.extend((call.spared_bytes > 0).then_some((call.spared_bytes, id)));
        let tenant = &call.service.tenant;
        self.held.change(tenant, held, call.held());
        self.likely.change(tenant, likely, call.likely());
        if call.growth() > growth {
            let (service, grown) = (call.service.clone(), call.growth());
            self.learn(service, growth, grown);
        }
        true
    }

    /// Counts `touched_bytes` in place of the call's cell and its `memory_bytes`. Says how much it must
    /// [take](Memory::take) before its next turn.
    pub fn park(&mut self, id: ActivationId, memory_bytes: u64, touched_bytes: u64) -> u64 {
        let Some(call) = self.calls.get_mut(&id).filter(|it| it.spared_bytes == 0) else {
            return 0;
        };
        let spared =
            (memory_bytes.min(call.size()) + call.cell_bytes).saturating_sub(touched_bytes);
        call.spared_bytes = spared;
        self.parked.insert((spared, id));
        self.held.change(&call.service.tenant, spared, 0);
        self.likely.change(&call.service.tenant, spared, 0);
        self.settle();
        spared
    }

    /// The room for a larger call to resume would be too much of the budget.
    pub fn parked_bytes_max(&self) -> u64 {
        self.budget_bytes / RESERVE_DIVISOR
    }

    /// Whether so much more would leave no room for a start.
    pub fn is_crowded_by(&self, bytes: u64) -> bool {
        bytes > self.free_for_starts(self.start_bytes())
    }

    /// A parked call resumes in half of the common room that no start takes, and the other half is for
    /// growth. Every start also leaves what the largest parked call needs beyond that half.
    fn free_for_starts(&self, ceiling_bytes: u64) -> u64 {
        let half_bytes = (less_reserve(self.budget_bytes) - self.start_bytes()) / 2;
        let lacking_bytes = self.parked.last().map_or(0, |it| it.0.saturating_sub(half_bytes));
        self.likely.free_of(ceiling_bytes.saturating_sub(lacking_bytes))
    }

    /// What anybody's starts may fill.
    fn start_bytes(&self) -> u64 {
        less_reserve(less_reserve(self.budget_bytes))
    }

    /// Says how large the call grew.
    pub fn release(&mut self, id: ActivationId) -> u64 {
        let Some(call) = self.calls.remove(&id) else { return 0 };
        let size = call.size();
        self.parked.remove(&(call.spared_bytes, id));
        self.held.change(&call.service.tenant, call.held(), 0);
        self.likely.change(&call.service.tenant, call.likely(), 0);
        if call.growth() == 0 && self.guess(&call.service) > 0 {
            self.learn(call.service, 0, 0);
        }
        self.pass_on_room_of(id);
        size
    }

    /// Whether its calls are likely to hold no more than one of so many `parts` of it.
    pub fn is_within(&self, parts: u64) -> bool {
        self.likely.total_bytes <= self.budget_bytes / parts
    }

    pub fn free_bytes(&self) -> u64 {
        self.held.free_of(self.budget_bytes)
    }

    fn guess(&self, service: &ServiceId) -> u64 {
        self.guesses.get(service).filter(|(_, lapses)| self.now < *lapses).map_or(0, |it| it.0)
    }

    /// A call counts once: when it first grows, or else when it ends.
    fn learn(&mut self, service: ServiceId, from_bytes: u64, to_bytes: u64) {
        let old = self.guess(&service);
        let kept = if from_bytes == 0 { old - old.div_ceil(GUESS_CALLS) } else { old };
        // Many calls that go on growing would otherwise add up to more than any of them has.
        let new = (kept + (to_bytes - from_bytes) / GUESS_CALLS).min(old.max(to_bytes));
        self.guesses.insert(service, (new, self.now + GUESS_LIFE));
        if self.guesses.len() > GUESSES_MAX {
            let mut lapses: Vec<_> = self.guesses.values().map(|(_, lapses)| *lapses).collect();
            let middle = *lapses.select_nth_unstable(GUESSES_MAX / 2).1;
            self.guesses.retain(|_, (_, lapses)| *lapses > middle);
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
        memory.admit(ActivationId(id), &service, bytes, now)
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
    fn parked_calls_leave_room_and_each_can_run_again() {
        let (mut memory, mut spared) = (Memory::new(100 * MIB).with_cells_of(MIB), Vec::new());
        for id in 0.. {
            if !admit(&mut memory, id, "a", 2 * MIB) {
                break;
            }
            spared.push((ActivationId(id), memory.park(ActivationId(id), 2 * MIB, MIB / 8)));
        }
        assert!((580..600).contains(&spared.len()), "{}", spared.len());
        for &(id, bytes) in &spared {
            assert!(memory.take(id, bytes) && memory.park(id, 2 * MIB, MIB / 8) == bytes);
        }
        assert!(memory.guesses.is_empty(), "none has grown");
        let running = spared.iter().filter(|(id, bytes)| memory.take(*id, *bytes)).count();
        assert!(running < 10 && admit(&mut memory, 1000, "b", 2 * MIB), "{running}");
        assert!(spared.iter().all(|(id, _)| memory.release(*id) == 2 * MIB));
        memory.release(ActivationId(1000));
        assert_eq!((memory.held.total_bytes, memory.likely.total_bytes), (0, 0));
    }

    /// As JavaScript's calls are on a small node.
    #[test]
    fn starts_leave_room_for_a_large_parked_call_to_run_and_grow() {
        let (mut memory, size) = (Memory::new(100 * MIB), 12 * MIB);
        assert!(size <= memory.parked_bytes_max());
        let mut spared = Vec::new();
        for id in 0.. {
            if !admit(&mut memory, id, "a", size) {
                break;
            }
            spared.push((ActivationId(id), memory.park(ActivationId(id), size, MIB / 2)));
        }
        assert!(spared.len() > 100, "{}", spared.len());
        let small = (1000..).take_while(|id| admit(&mut memory, *id, "a", MIB / 8)).count() as u64;
        let (id, bytes) = spared[0];
        assert!(memory.take(id, bytes) && memory.take(id, size + 5 * MIB));
        spared.iter().for_each(|(id, _)| _ = memory.release(*id));
        assert!(memory.parked.is_empty());
        assert!(!memory.is_crowded_by(76 * MIB - small * MIB / 8));
    }

    #[test]
    fn calls_that_would_not_fit_once_grown_are_refused() {
        let mut memory = Memory::new(100 * MIB);
        for id in 0..100 {
            assert!(!admit(&mut memory, id, "a", MIB) || memory.take(ActivationId(id), 5 * MIB));
        }
        (0..100).for_each(|id| _ = memory.release(ActivationId(id)));
        let burst: Vec<_> = (0..100).filter(|id| admit(&mut memory, *id, "a", MIB)).collect();
        assert!(burst.len() > 10, "{burst:?}");
        assert!(burst.iter().all(|id| memory.take(ActivationId(*id), 5 * MIB)));
    }

    #[test]
    fn one_large_call_keeps_out_neither_small_ones_nor_anothers_growth() {
        let mut memory = Memory::new(100 * MIB);
        assert!(admit(&mut memory, 0, "a", MIB) && memory.take(ActivationId(0), 13 * MIB));
        memory.release(ActivationId(0));
        assert!((1..=20).all(|id| admit(&mut memory, id, "a", MIB)));
        assert!(admit(&mut memory, 21, "b", MIB) && memory.take(ActivationId(21), 60 * MIB));
    }

    #[test]
    fn calls_that_grow_in_two_steps_raise_the_guess_no_higher_than_their_growth() {
        let mut memory = Memory::new(1000 * MIB);
        for id in 0..200 {
            assert!(admit(&mut memory, id, "a", MIB / 8));
        }
        (0..200).for_each(|id| assert!(memory.take(ActivationId(id), 2 * MIB)));
        for id in 0..200 {
            assert!(memory.take(ActivationId(id), 48 * MIB));
            memory.release(ActivationId(id));
        }
        assert!((0..15).all(|id| admit(&mut memory, id, "a", MIB)));
    }

    #[test]
    fn a_guess_does_not_take_the_reserve() {
        let mut memory = Memory::new(100 * MIB);
        for id in 0..100 {
            assert!(admit(&mut memory, id, "a", MIB) && memory.take(ActivationId(id), 100 * MIB));
            memory.release(ActivationId(id));
        }
        assert!(admit(&mut memory, 0, "a", MIB) && admit(&mut memory, 1, "b", MIB));
    }

    #[test]
    fn a_guess_lapses() {
        let mut memory = Memory::new(100 * MIB);
        assert!(admit(&mut memory, 0, "a", MIB) && memory.take(ActivationId(0), 100 * MIB));
        memory.release(ActivationId(0));
        assert!(admit(&mut memory, 1, "b", 90 * MIB) && !admit(&mut memory, 2, "a", MIB));
        assert!(admit_at(&mut memory, 3, "a", MIB, Instant(0) + GUESS_LIFE));
    }

    /// Each hog takes what it can, and keeps it.
    fn admits_a_modest_tenant_beside(hogs: u64) -> bool {
        let mut memory = Memory::new(100_000);
        let stays_open = (0..hogs * 100).all(|id| {
            admit(&mut memory, id, &format!("hog{}", id / 100), 1000);
            assert!(memory.held.total_bytes <= memory.budget_bytes);
            admit(&mut memory, u64::MAX, "modest", 500)
                && memory.release(ActivationId(u64::MAX)) > 0
        });
        (0..hogs * 100).for_each(|id| _ = memory.release(ActivationId(id)));
        for tally in [&memory.held, &memory.likely] {
            assert_eq!((tally.total_bytes, tally.tenants.len()), (0, 0));
        }
        stays_open
    }

    #[test]
    fn one_hog_leaves_room_for_a_call_of_a_fifth_of_the_host() {
        let mut memory = Memory::new(100 * MIB);
        (1..100).for_each(|id| _ = admit(&mut memory, id, "hog", MIB));
        assert!(admit(&mut memory, 0, "light", 20 * MIB));
    }

    #[test]
    fn calls_that_grow_together_leave_room_for_a_modest_tenant() {
        let mut memory = Memory::new(100 * MIB);
        assert!((0..20).all(|id| admit(&mut memory, id, &format!("hog{id}"), MIB)));
        (0..1000).for_each(|turn| _ = memory.take(ActivationId(turn % 20), MIB));
        assert!(admit(&mut memory, 20, "modest", 8 * MIB));
    }

    #[test]
    fn known_issue_calls_that_grow_one_after_another_shut_out_a_modest_tenant() {
        let mut memory = Memory::new(100 * MIB);
        assert!(admit(&mut memory, 0, "hog0", MIB) && admit(&mut memory, 1, "hog1", MIB));
        (0..1000).for_each(|turn| _ = memory.take(ActivationId(turn / 500), MIB));
        let is_admitted = admit(&mut memory, 2, "modest", MIB / 2);
        torpor_check::expect_failure("memory cannot be taken back", || assert!(is_admitted));
    }

    #[test]
    fn no_number_of_hogs_shuts_out_a_modest_tenant() {
        assert!([4, 50, 500].into_iter().all(admits_a_modest_tenant_beside));
    }
}
