//! The latest leaps of this node's clock.
//!
//! A pause lies somewhere between the last check of the clock and the leap that makes up for it. Whatever arrived
//! in that span may have waited out the pause or have come after it, so its age is in doubt by the leap.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_model::{Instant, MachineTime};

/// One pause can cause a dozen. Beyond this the two oldest become one, which only widens the doubt.
const LEAPS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Leaps(VecDeque<Leap>);

pub(super) struct Leap {
    pub by: Duration,
    pub at: MachineTime,
    /// On the node's clock: how far that was checked, and what it read just before the leap.
    pub checked: Instant,
    pub from: Instant,
}

impl Leaps {
    pub fn add(&mut self, leap: Leap) {
        if self.0.len() == LEAPS_MAX {
            let oldest = self.0.pop_front().expect("it is full");
            let next = &mut self.0[0];
            (next.by, next.checked) = (next.by + oldest.by, oldest.checked);
        }
        self.0.push_back(leap);
    }

    /// The sum of those that came after `time`.
    pub fn since(&self, time: MachineTime) -> Duration {
        self.0.iter().rev().take_while(|it| time <= it.at).map(|it| it.by).sum()
    }

    /// The sum of those that came after `time`, for pauses that may have come before it.
    pub fn around(&self, time: Instant) -> Duration {
        let later = self.0.iter().rev().take_while(|it| time <= it.from);
        later.filter(|it| it.checked < time).map(|it| it.by).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_leap_is_forgotten_however_many_follow() {
        let (mut leaps, by) = (Leaps::default(), Duration::from_nanos(5));
        for number in 0..100 {
            let from = Instant(100 + 105 * number);
            let at = MachineTime(Instant(100 + 100 * number));
            leaps.add(Leap { by, at, checked: from - 2 * by, from });
        }
        assert_eq!(leaps.0.len(), LEAPS_MAX);
        let since = [100, 10_000, 10_001].map(|time| leaps.since(MachineTime(Instant(time))));
        assert_eq!(since, [100 * by, by, Duration::ZERO]);
        let around = [10_485, 10_486, 10_495, 10_496].map(|time| leaps.around(Instant(time)));
        assert_eq!(around, [Duration::ZERO, by, by, Duration::ZERO]);
        assert!(leaps.around(Instant(95)) >= by);
    }
}
