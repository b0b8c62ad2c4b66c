//! The leader's side of route leases: who may still be starting old generations, and until when.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::NodeId;

use crate::config::{LEASE, TICK, max_elapsed};

pub(crate) struct Grantor {
    holders: BTreeMap<NodeId, Holder>,
}

#[derive(Default)]
struct Holder {
    confirmed: u64,
    /// The index and the end of each grant that may still run, oldest first.
    grants: VecDeque<(u64, Instant)>,
}

impl Grantor {
    /// A new leader presumes that its predecessor gave each of `holders` a lease just now.
    pub fn new(holders: &[NodeId], elected: Instant) -> Grantor {
        let mut grantor = Grantor { holders: BTreeMap::new() };
        holders.iter().for_each(|holder| grantor.grant(*holder, 0, elected));
        grantor
    }

    pub fn grant(&mut self, holder: NodeId, index: u64, now: Instant) {
        let grants = &mut self.holders.entry(holder).or_default().grants;
        grants.retain(|(earlier, _)| *earlier < index);
        grants.push_back((index, now + max_elapsed(LEASE)));
    }

    /// Whether this leader has renewed the holder's lease so lately that the next grant is not urgent.
    pub fn is_fresh(&self, holder: NodeId, now: Instant) -> bool {
        let latest = self.holders.get(&holder).and_then(|holder| holder.grants.back());
        latest
            .is_some_and(|(index, ends)| *index > 0 && *ends - now > max_elapsed(LEASE) - 3 * TICK)
    }

    pub fn confirm(&mut self, holder: NodeId, applied: u64) {
        let confirmed = &mut self.holders.entry(holder).or_default().confirmed;
        *confirmed = applied.max(*confirmed);
    }

    /// The holder's present incarnation uses none of its grants any more.
    pub fn take_back(&mut self, holder: NodeId) {
        self.confirm(holder, u64::MAX);
    }

    /// Applying is not durable, so a holder's next incarnation may be behind what its last confirmed.
    pub fn forget(&mut self, holder: NodeId) {
        let Some(holder) = self.holders.get_mut(&holder) else { return };
        if std::mem::take(&mut holder.confirmed) == u64::MAX {
            holder.grants.clear();
        }
    }

    /// Whether any grant would end, if a clear round began now.
    pub fn awaits_round(&self, now: Instant) -> bool {
        self.holders.values().flat_map(|it| &it.grants).any(|(_, ends)| *ends <= now)
    }

    /// A round of heartbeats `began` then, in which no voter knew of an extension.
    pub fn expire(&mut self, began: Instant) {
        self.holders.values_mut().for_each(|it| it.grants.retain(|(_, ends)| began < *ends));
    }

    /// Changes up to this index are in force on every node that may answer.
    pub fn settled(&self) -> u64 {
        let floor = |holder: &Holder| {
            let (oldest, _) = holder.grants.front()?;
            Some(holder.confirmed.max(*oldest))
        };
        self.holders.values().filter_map(floor).min().unwrap_or(u64::MAX)
    }

    pub fn postpone(&mut self, by: Duration) {
        let grants = self.holders.values_mut().flat_map(|holder| &mut holder.grants);
        grants.for_each(|(_, ends)| *ends = *ends + by);
    }

    pub fn all_confirmed(&self, index: u64) -> bool {
        self.holders.values().all(|holder| holder.confirmed >= index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_waits_for_each_holder_to_confirm_or_outlive_its_lease() {
        let (quick, frozen, elected) = (NodeId(1), NodeId(2), Instant(0));
        let mut grantor = Grantor::new(&[quick, frozen], elected);
        grantor.confirm(quick, 9);
        grantor.expire(elected + LEASE);
        assert_eq!(grantor.settled(), 0);

        let granted = elected + LEASE;
        grantor.grant(frozen, 5, granted);
        grantor.grant(quick, 5, granted + LEASE);
        grantor.expire(granted + LEASE);
        assert_eq!(grantor.settled(), 5);
        grantor.expire(granted + max_elapsed(LEASE));
        assert_eq!(grantor.settled(), 9);
    }

    #[test]
    fn a_lease_that_was_given_back_holds_up_nothing_and_the_next_incarnations_does() {
        let (holder, now) = (NodeId(1), Instant(0));
        let mut grantor = Grantor::new(&[holder], now);
        grantor.take_back(holder);
        assert_eq!(grantor.settled(), u64::MAX);
        grantor.forget(holder);
        assert_eq!(grantor.settled(), u64::MAX);
        grantor.grant(holder, 4, now);
        assert_eq!(grantor.settled(), 4);
    }

    #[test]
    fn a_restarted_holder_must_confirm_again() {
        let (holder, now) = (NodeId(1), Instant(0));
        let mut grantor = Grantor::new(&[], now);
        grantor.confirm(holder, 5);
        grantor.forget(holder);
        grantor.grant(holder, 4, now);
        assert_eq!(grantor.settled(), 4);
    }
}
