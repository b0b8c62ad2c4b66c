//! Shares a CPU between members, by the time that each has used.
//!
//! The ready member that has used least goes next. Nobody joins the line below a floor, which trails
//! the busy members by [`CREDIT`]. So a member that takes less than its share goes first, and
//! idleness cannot be saved up. Turns taken from the floor raise it, so a crowd starves nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use slab::Slab;
use torpor_model::Name;

/// Lets a short call have all its turns in a row, however many rivals there are.
const CREDIT: Duration = Duration::from_millis(2);

/// Valid while the member has calls.
pub(crate) type Seat = usize;

pub(crate) struct Fair<T> {
    seats: BTreeMap<Name, Seat>,
    members: Slab<Member<T>>,
    line: BTreeSet<(Duration, Seat)>,
    floor: Duration,
    /// Members without calls are remembered until there are this many, or twice the busy ones.
    remembered: usize,
    forget_at: usize,
}

struct Member<T> {
    used: Duration,
    ready: bool,
    /// It was lifted to the floor, and has had no turn since.
    lifted: bool,
    calls: usize,
    value: T,
}

impl<T: Default> Fair<T> {
    pub fn new(remembered: usize) -> Fair<T> {
        let (seats, members, line) = Default::default();
        Fair { seats, members, line, floor: Duration::ZERO, remembered, forget_at: remembered }
    }

    /// Counts one more call for `name`, until [`Fair::leave`].
    pub fn join(&mut self, name: &Name) -> Seat {
        let seat = self.seats.get(name).copied().unwrap_or_else(|| self.seat(name));
        self.members[seat].calls += 1;
        seat
    }

    fn seat(&mut self, name: &Name) -> Seat {
        if self.members.len() >= self.forget_at {
            self.members.retain(|_, member| member.calls > 0);
            self.seats.retain(|_, seat| self.members.contains(*seat));
            self.forget_at = self.remembered.max(2 * self.members.len());
        }
        let member = Member {
            used: Duration::ZERO,
            ready: false,
            lifted: false,
            calls: 0,
            value: T::default(),
        };
        let seat = self.members.insert(member);
        self.seats.insert(name.clone(), seat);
        seat
    }

    pub fn leave(&mut self, seat: Seat) {
        self.members[seat].calls -= 1;
    }

    pub fn first(&self) -> Option<Seat> {
        self.line.first().map(|(_, seat)| *seat)
    }

    pub fn set_ready(&mut self, seat: Seat, ready: bool) {
        let member = &mut self.members[seat];
        match (std::mem::replace(&mut member.ready, ready), ready) {
            (false, true) => {
                member.lifted |= member.used <= self.floor;
                member.used = member.used.max(self.floor);
                self.line.insert((member.used, seat));
            }
            (true, false) => _ = self.line.remove(&(member.used, seat)),
            _ => {}
        }
    }

    /// Takes the member out of the line.
    pub fn charge(&mut self, seat: Seat, cost: Duration) {
        self.set_ready(seat, false);
        let member = &mut self.members[seat];
        if std::mem::take(&mut member.lifted) {
            self.floor += cost / (self.line.len() as u32 + 1);
        }
        self.floor = self.floor.max(member.used.saturating_sub(CREDIT));
        member.used += cost;
    }

    pub fn ready(&self) -> impl Iterator<Item = &T> {
        self.line.iter().map(|(_, seat)| &self[*seat])
    }
}

impl<T> Index<Seat> for Fair<T> {
    type Output = T;

    fn index(&self, seat: Seat) -> &T {
        &self.members[seat].value
    }
}

impl<T> IndexMut<Seat> for Fair<T> {
    fn index_mut(&mut self, seat: Seat) -> &mut T {
        &mut self.members[seat].value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_are_forgotten_only_once_they_have_no_calls() {
        let mut fair = Fair::<u32>::new(8);
        let busy = fair.join(&"busy".parse().unwrap());
        fair[busy] = 7;
        for index in 0..100 {
            let seat = fair.join(&format!("m{index}").parse().unwrap());
            fair.leave(seat);
            assert!(fair.members.len() <= 8 && fair.seats.len() <= 8);
        }
        assert_eq!((fair.join(&"busy".parse().unwrap()), fair[busy]), (busy, 7));
    }
}
