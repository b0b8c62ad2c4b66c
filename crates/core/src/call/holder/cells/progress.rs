//! Whether the line for cells waits for guests, or only for a node or cell hosts that did not run.
//!
//! Both kinds of stall look alike from here: nothing is heard of any host, not even its beat.

use std::time::Duration;

use torpor_fair::Stalls;
use torpor_model::Instant;

use crate::config::TICK;

/// For this long after the line has stood, a stall is not what makes it long.
const OVERLOAD_LASTS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Progress {
    stalls: Stalls,
    overloaded_until: Instant,
}

impl Progress {
    /// A host has said something. From here on it judges for itself whether it will ever catch up.
    pub fn heard(&mut self, due: Instant, now: Instant) {
        self.look(now);
        self.stalls.runs(due, now);
        self.stalls.drained();
    }

    pub fn stood_lately(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    pub fn stood(&mut self, now: Instant) {
        self.overloaded_until = now + OVERLOAD_LASTS;
    }

    /// The last time at which the line could have moved. None while it makes up for a stall.
    pub fn judged_at(&mut self, now: Instant) -> Option<Instant> {
        self.look(now);
        match self.stood_lately(now) {
            true => Some(now),
            false => (!self.stalls.is_catching_up(now)).then(|| self.stalls.ran_at()),
        }
    }

    /// A wait that began at `since` does not end before this.
    pub fn respite(&mut self, since: Instant, deadline: Instant, now: Instant) -> Instant {
        match self.judged_at(now) {
            Some(_) => Instant(0),
            None => self.stalls.respite(since, deadline),
        }
    }

    fn look(&mut self, now: Instant) {
        if self.stalls.is_overdue(TICK, now) {
            self.stalls.beats(TICK, now);
        }
    }
}
