//! Growth that does not fit yet waits for other calls to end.
//!
//! Calls that wait keep what they have, so they could all wait for each other. Then one of them, the
//! favourite, may go into the reserve until it ends. If that is too little, the largest is denied.
//! A call that awaits a callee is not counted on to end, as that callee may be waiting too.

use std::collections::BTreeMap;

use torpor_model::activation::ActivationId;
use torpor_model::limits::BODY_BYTES_MAX;

use super::{Holding, Memory, less_reserve};

/// What all waiting calls together may have allocated before they asked.
const SPENT_BYTES_MAX: u64 = BODY_BYTES_MAX as u64;

/// What has become of the growth that a call waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    Waits,
    Granted,
    Denied,
    /// Some of it is allocated already, so the call cannot go on.
    Overdrawn,
}

#[derive(Default)]
pub(super) struct Waits {
    wanted: BTreeMap<ActivationId, Want>,
    denied: BTreeMap<ActivationId, Want>,
    pub favourite: Option<ActivationId>,
    /// Those whose wait is over, and that have not been told.
    ended: Vec<ActivationId>,
}

#[derive(Clone, Copy, Default)]
struct Want {
    bytes: u64,
    spent_bytes: u64,
}

impl Waits {
    pub fn wanted_bytes(&self) -> u64 {
        self.wanted.values().map(|it| it.bytes).sum()
    }
}

impl Memory {
    /// For bytes that `take` did not grant. False if they are denied at once. Otherwise the call gets
    /// no turn while its `growth` waits. `is_spent` says that it has allocated them already.
    #[must_use]
    pub fn wait(&mut self, id: ActivationId, bytes: u64, is_spent: bool) -> bool {
        let Waits { wanted, denied, .. } = &self.waits;
        let Some(call) = self.calls.get(&id).filter(|_| !denied.contains_key(&id)) else {
            return false;
        };
        let (before, spent_bytes) = (wanted.get(&id).copied(), if is_spent { bytes } else { 0 });
        let mut want = before.unwrap_or_default();
        want.bytes = want.bytes.saturating_add(bytes);
        let all_spent: u64 = wanted.values().chain(denied.values()).map(|it| it.spent_bytes).sum();
        if call.taken_bytes.saturating_add(want.bytes) > self.ceiling(call, want.bytes, true)
            || all_spent + spent_bytes > SPENT_BYTES_MAX
        {
            return false;
        }
        want.spent_bytes += spent_bytes;
        self.waits.wanted.insert(id, want);
        self.settle();
        before.is_some() || self.waits.denied.remove(&id).is_none()
    }

    pub fn growth(&self, id: ActivationId) -> Growth {
        match self.waits.denied.get(&id) {
            Some(want) if want.spent_bytes > 0 => Growth::Overdrawn,
            Some(_) => Growth::Denied,
            None if self.waits.wanted.contains_key(&id) => Growth::Waits,
            None => Growth::Granted,
        }
    }

    pub fn has_waits(&self) -> bool {
        !self.waits.wanted.is_empty()
    }

    /// The guest has been told of a denial, and may ask again.
    pub fn forget_denial(&mut self, id: ActivationId) {
        self.waits.denied.remove(&id);
    }

    /// The calls whose waits have ended since this was last asked.
    pub fn ended_waits(&mut self) -> Vec<ActivationId> {
        std::mem::take(&mut self.waits.ended)
    }

    /// By how many the unanswered calls of a guest to other services have changed.
    pub fn count_callees(&mut self, id: ActivationId, change: i32) {
        self.calls.entry(id).and_modify(|call| call.callees += change);
    }

    /// For a call that has been released.
    pub(super) fn pass_on_room_of(&mut self, id: ActivationId) {
        self.waits.wanted.remove(&id);
        self.waits.denied.remove(&id);
        self.waits.favourite.take_if(|it| *it == id);
        self.settle();
    }

    /// Afterwards, either nobody waits, or some call that will end stands in somebody's way.
    pub(super) fn settle(&mut self) {
        for (id, want) in self.waits.wanted.clone() {
            self.grant(id, want);
        }
        if self.waits.wanted.is_empty() {
            return;
        }
        let Waits { wanted, favourite, .. } = &self.waits;
        let stays = |id: &ActivationId| wanted.contains_key(id) || self.calls[id].callees > 0;
        let staying = self.calls.iter().filter(|(id, _)| stays(id));
        let staying_bytes: u64 = staying.map(|(_, call)| call.held()).sum();
        let will_fit = |id: &ActivationId, want: &Want, is_favourite| {
            staying_bytes + want.bytes <= self.ceiling(&self.calls[id], want.bytes, is_favourite)
        };
        if wanted.iter().any(|(id, want)| will_fit(id, want, *favourite == Some(*id)))
            || favourite.is_some_and(|id| !stays(&id))
        {
            return;
        }
        let mut candidates = wanted.iter().filter(|_| favourite.is_none());
        if let Some((&id, &want)) = candidates.find(|(id, want)| will_fit(id, want, true)) {
            self.waits.favourite = Some(id);
            return self.grant(id, want);
        }
        let size = |(id, want): &(&ActivationId, &Want)| self.calls[*id].held() + want.bytes;
        let (&id, &want) = wanted.iter().max_by_key(size).expect("somebody waits");
        self.waits.wanted.remove(&id);
        self.waits.denied.insert(id, want);
        self.waits.ended.push(id);
        self.settle();
    }

    fn grant(&mut self, id: ActivationId, want: Want) {
        if self.take(id, want.bytes) {
            self.waits.wanted.remove(&id);
            self.waits.ended.push(id);
        }
    }

    /// How much all calls may hold once this one has `more`, unless it is alone.
    pub(super) fn ceiling(&self, call: &Holding, more: u64, is_favourite: bool) -> u64 {
        let common_bytes = less_reserve(self.budget_bytes);
        match self.held.is_within_share(&call.service.tenant, more, common_bytes) {
            true => self.budget_bytes,
            false if is_favourite => common_bytes.midpoint(self.budget_bytes),
            false => common_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::{Instant, ServiceId};

    use super::*;

    const MIB: u64 = 1 << 20;
    const A: ActivationId = ActivationId(0);
    const B: ActivationId = ActivationId(1);

    fn start(memory: &mut Memory, id: u64, tenant: &str, bytes: u64) -> bool {
        let service = ServiceId { tenant: tenant.parse().unwrap(), service: "s".parse().unwrap() };
        let id = ActivationId(id);
        memory.admit(id, &service, bytes.min(1), Instant(0)) && memory.take(id, bytes)
    }

    /// Calls of one tenant, on a host whose common part is 700.
    fn holding(sizes: &[u64]) -> Memory {
        let mut memory = Memory::new(800);
        assert!((0..).zip(sizes).all(|(id, bytes)| start(&mut memory, id, "a", *bytes)));
        memory
    }

    #[test]
    fn growth_waits_for_a_call_to_end_and_keeps_out_only_the_greedy() {
        let mut memory = holding(&[400, 100]);
        assert!(!memory.take(B, 400) && memory.wait(B, 400, false));
        assert!(!start(&mut memory, 2, "a", 1) && start(&mut memory, 3, "modest", 1));
        assert_eq!((memory.growth(B), memory.ended_waits()), (Growth::Waits, vec![]));
        memory.release(A);
        assert_eq!((memory.growth(B), memory.ended_waits()), (Growth::Granted, vec![B]));
        assert_eq!(memory.release(B), 500);
    }

    #[test]
    fn calls_that_grow_in_step_all_end_well() {
        let (mut memory, mut ended) = (holding(&[1; 100]), 0);
        let mut steps_left: BTreeMap<_, _> = (0..100).map(|id| (ActivationId(id), 40)).collect();
        for _round in 0..10_000 {
            steps_left.retain(|&id, steps| match memory.growth(id) {
                Growth::Waits => true,
                Growth::Granted if *steps == 0 => {
                    ended += u64::from(memory.release(id) == 41);
                    false
                }
                growth => {
                    *steps -= 1;
                    assert_eq!(growth, Growth::Granted);
                    memory.take(id, 1) || memory.wait(id, 1, false)
                }
            });
            assert!(memory.held.total_bytes <= 750);
        }
        assert_eq!(ended, 100);
    }

    #[test]
    fn of_calls_that_wait_for_each_other_the_largest_is_denied() {
        for (is_spent, growth) in [(false, Growth::Denied), (true, Growth::Overdrawn)] {
            let mut memory = holding(&[400, 300]);
            assert!(memory.wait(A, 200, is_spent) && memory.wait(B, 200, false));
            assert_eq!([memory.growth(A), memory.growth(B)], [growth, Growth::Waits]);
            memory.release(A);
            assert_eq!((memory.growth(B), memory.ended_waits()), (Growth::Granted, vec![A, B]));
        }
    }

    #[test]
    fn nobody_waits_for_a_caller_or_for_more_than_the_host_has() {
        let mut memory = holding(&[400, 100]);
        assert!(!memory.wait(B, 700, false) && !memory.wait(B, u64::MAX, false));
        memory.count_callees(A, 1);
        assert!(!memory.wait(B, 400, false));
        memory.count_callees(A, -1);
        assert!(memory.wait(B, 400, false));
    }

    #[test]
    fn what_is_allocated_before_it_is_granted_has_a_bound() {
        let mut memory = Memory::new(800 * MIB);
        assert!(start(&mut memory, 1, "a", MIB) && start(&mut memory, 0, "a", 699 * MIB));
        assert_eq!((0..100).filter(|_| memory.wait(B, MIB, true)).count(), 16);
    }

    /// No call can give memory back before it ends.
    #[test]
    fn of_two_calls_that_would_wait_for_each_other_one_is_denied() {
        let mut memory = holding(&[350, 350]);
        assert_eq!([A, B].map(|it| memory.wait(it, 300, false)), [true, false]);
    }
}
