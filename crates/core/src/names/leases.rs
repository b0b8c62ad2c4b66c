//! The rows of the names that were used lately, each until its lease ends. The core has such a table, and
//! a driver may have another. Both run on the machine's clock, and end all their leases if that may have stood still.

use std::time::Duration;

use torpor_model::domain::Host;
use torpor_model::{Instant, MachineTime};
use torpor_state::NameRow;

use crate::config::LEASE;
use crate::timed::NameTable;

/// From when a name's leader was asked.
pub const NAME_LEASE: Duration = LEASE.saturating_mul(2);
/// A lease that is used with this much left is renewed. An election fits in that.
const RENEW_WITHIN: Duration = Duration::from_millis(2500);
const RENEW_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// In each of the four tables, at about 200 bytes each.
const NAMES_MAX: usize = 14_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NameLease {
    pub row: NameRow,
    pub until: MachineTime,
}

#[derive(Default)]
pub struct NameLeases {
    known: Generations,
    /// Anybody can invent these, so they push out only each other.
    unknown: Generations,
    /// No lease counts that was asked for before this.
    ended_at: MachineTime,
}

/// The older is dropped when the newer is full, or a lease old.
#[derive(Default)]
struct Generations {
    newer: NameTable<Host, Slot>,
    older: NameTable<Host, Slot>,
    turned_at: Instant,
}

impl Generations {
    fn get(&mut self, host: &Host) -> Option<&mut Slot> {
        self.newer.get_mut(host).or_else(|| self.older.get_mut(host))
    }
}

struct Slot {
    lease: NameLease,
    renew_at: Instant,
}

impl NameLeases {
    pub(super) fn len(&self) -> usize {
        [&self.known, &self.unknown].iter().map(|it| it.newer.len() + it.older.len()).sum()
    }

    /// A lease that has not ended, and whether the caller is to renew it.
    pub fn get(
        &mut self,
        host: &Host,
        MachineTime(now): MachineTime,
    ) -> Option<(&NameLease, bool)> {
        let slot = self.known.get(host).or_else(|| self.unknown.get(host));
        let slot = slot.filter(|it| now < it.lease.until.0)?;
        let is_due = now >= slot.renew_at;
        if is_due {
            slot.renew_at = now + RENEW_AGAIN_AFTER;
        }
        Some((&slot.lease, is_due))
    }

    /// Keeps the later of two leases.
    pub fn put(&mut self, host: Host, lease: NameLease, now: MachineTime) {
        let held = self.known.get(&host).or_else(|| self.unknown.get(&host));
        let has_ended = lease.until.0 < self.ended_at.0 + NAME_LEASE;
        if has_ended || held.is_some_and(|it| it.lease.until >= lease.until) {
            return;
        }
        for Generations { newer, older, .. } in [&mut self.known, &mut self.unknown] {
            newer.swap_remove(&host).or_else(|| older.swap_remove(&host));
        }
        self.forget_old(now);
        let is_known = lease.row != NameRow::default();
        let table = if is_known { &mut self.known } else { &mut self.unknown };
        table.newer.insert(host, Slot { renew_at: lease.until.0 - RENEW_WITHIN, lease });
    }

    /// Also those that are still on their way here.
    pub fn end_all(&mut self, now: MachineTime) {
        *self = NameLeases { ended_at: now, ..NameLeases::default() };
    }

    pub fn forget_old(&mut self, MachineTime(now): MachineTime) {
        for it in [&mut self.known, &mut self.unknown] {
            if it.newer.len() >= NAMES_MAX || now - it.turned_at >= NAME_LEASE {
                (it.older, it.turned_at) = (std::mem::take(&mut it.newer), now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::ServiceId;

    use super::*;

    #[test]
    fn invented_names_stay_within_their_bound_and_push_out_no_domain() {
        let (mut leases, now) = (NameLeases::default(), MachineTime::default());
        let host = |number: usize| format!("n{number}.example").parse::<Host>().unwrap();
        let mut bound =
            NameLease { row: NameRow::default(), until: MachineTime(now.0 + NAME_LEASE) };
        let unbound = bound.clone();
        bound.row.service = ServiceId::from_host("s.t.d", "d").ok();
        leases.put(host(0), bound.clone(), now);
        (1..4 * NAMES_MAX).for_each(|number| leases.put(host(number), unbound.clone(), now));
        assert!(leases.len() <= 2 * NAMES_MAX + 1);
        assert_eq!(leases.get(&host(0), now), Some((&bound, false)));

        let late = MachineTime(bound.until.0 - RENEW_WITHIN);
        assert_eq!([(); 2].map(|()| leases.get(&host(0), late).unwrap().1), [true, false]);
        assert_eq!(leases.get(&host(0), bound.until), None);
        (1..=2).for_each(|count| leases.forget_old(MachineTime(now.0 + NAME_LEASE * count)));
        assert_eq!(leases.len(), 0);
    }

    #[test]
    fn a_lease_that_was_asked_for_before_all_were_ended_is_not_taken() {
        let (mut leases, host) = (NameLeases::default(), "a.example".parse::<Host>().unwrap());
        let now = MachineTime(Instant(10));
        leases.end_all(now);
        for (asked, is_taken) in [(9, false), (10, true)] {
            let until = MachineTime(Instant(asked) + NAME_LEASE);
            leases.put(host.clone(), NameLease { row: NameRow::default(), until }, now);
            assert_eq!(leases.get(&host, now).is_some(), is_taken);
        }
    }
}
