//! Shares a CPU between members, by the time that each has used.
//!
//! The ready member that has used least goes next. Nobody joins the queue below a floor, which trails
//! the busy members by [`CREDIT`]. So a member that takes less than its share goes first, and
//! idleness cannot be saved up. Turns taken from the floor raise it, so a crowd starves nobody.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use slab::Slab;
use torpor_fair::Table;
use torpor_model::Name;

/// Lets a short call have all its turns in a row, however many rivals there are.
const CREDIT: Duration = Duration::from_millis(2);

/// Valid while the member has calls.
pub(crate) type Seat = usize;

/// Of two that have used the same, as newcomers have, the one with the earlier ticket goes first.
type Place = (Duration, u64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Want {
    Nothing,
    Turn,
    /// A short call has begun. It stands [`CREDIT`] further forward, so as not to queue a second time.
    ToFinish,
}

impl Want {
    pub fn of(any_call: bool, any_short_call: bool) -> Want {
        match (any_call, any_short_call) {
            (false, _) => Want::Nothing,
            (true, false) => Want::Turn,
            (true, true) => Want::ToFinish,
        }
    }
}

pub(crate) struct Fair<T> {
    seats: Table<Name, Seat>,
    members: Slab<Member<T>>,
    queue: BTreeSet<(Place, Seat)>,
    tickets: u64,
    floor: Duration,
    /// Members without calls are remembered until there are this many, or twice the busy ones.
    remembered: usize,
    forget_at: usize,
}

struct Member<T> {
    used: Duration,
    /// Where it stands in the queue, if it does.
    place: Option<Place>,
    /// It was lifted to the floor, and has had no turn since.
    lifted: bool,
    served: bool,
    calls: usize,
    value: T,
}

impl<T: Default> Fair<T> {
    pub fn new(remembered: usize) -> Fair<T> {
        let (seats, members, queue) = Default::default();
        Fair { seats, members, queue, tickets: 0, floor: CREDIT, remembered, forget_at: remembered }
    }

    /// Counts one more call for `name`, until [`Fair::leave`].
    pub fn join(&mut self, name: &Name) -> Seat {
        let seat = self.seats.get(name).copied().unwrap_or_else(|| self.seat(name));
        self.members[seat].calls += 1;
        seat
    }

    fn seat(&mut self, name: &Name) -> Seat {
        if self.members.len() >= self.forget_at {
            // A flood of refused names must not wipe out what is known of the others.
            self.members.retain(|_, member| member.calls > 0 || member.served);
            if self.members.len() > self.remembered / 2 {
                self.members.retain(|_, member| member.calls > 0);
            }
            self.seats.retain(|_, seat| self.members.contains(*seat));
            self.forget_at = self.remembered.max(2 * self.members.len());
        }
        let member = Member {
            used: Duration::ZERO,
            place: None,
            lifted: false,
            served: false,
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

    pub fn any_ready(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Whose turn it is.
    pub fn pick(&mut self) -> Option<Seat> {
        let &((place, _), seat) = self.queue.first()?;
        self.floor = self.floor.max(place.saturating_sub(CREDIT));
        Some(seat)
    }

    pub fn set_want(&mut self, seat: Seat, want: Want) {
        let member = &mut self.members[seat];
        if member.place.is_none() && want != Want::Nothing {
            member.lifted |= member.used <= self.floor;
            member.used = member.used.max(self.floor);
        }
        let place = match want {
            Want::Nothing => None,
            Want::Turn => Some(member.used),
            Want::ToFinish => Some(member.used - CREDIT),
        };
        if member.place.map(|(old, _)| old) != place {
            self.tickets += 1;
            let place = place.map(|place| (place, self.tickets));
            if let Some(old) = std::mem::replace(&mut member.place, place) {
                self.queue.remove(&(old, seat));
            }
            self.queue.extend(place.map(|place| (place, seat)));
        }
    }

    /// Takes the member out of the queue.
    pub fn charge(&mut self, seat: Seat, cost: Duration) {
        self.set_want(seat, Want::Nothing);
        let member = &mut self.members[seat];
        if std::mem::take(&mut member.lifted) {
            self.floor += cost / (self.queue.len() as u32 + 1);
        }
        member.used += cost;
        member.served = true;
    }

    pub fn ready(&self) -> usize {
        self.queue.len()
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
