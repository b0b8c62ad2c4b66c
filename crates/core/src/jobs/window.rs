//! How fast a shard's jobs start.
//!
//! A backlog must wait in its rows, and not in the holders' queues, where it would stand before callers. So the
//! window shrinks while attempts wait for their start. It counts only young ones, so slow guests hold nobody up.

use std::time::Duration;

use torpor_model::Instant;

use crate::timed::Timed;

const ATTEMPTS_MIN: usize = 16;
const ATTEMPTS_FIRST: usize = 64;
const ATTEMPTS_MAX: usize = 1024;
const YOUNG_FOR: Duration = Duration::from_millis(25);
/// An attempt that waits longer for its start has met a queue.
const PROMPT_WAIT_MAX: Duration = Duration::from_millis(10);

pub(super) struct Window {
    /// By the numbers of their claims.
    young: Timed<u64, ()>,
    size: usize,
}

impl Default for Window {
    fn default() -> Window {
        Window { young: Timed::default(), size: ATTEMPTS_FIRST }
    }
}

impl Window {
    pub fn room(&mut self, now: Instant) -> usize {
        while self.young.pop_due(now).is_some() {}
        self.size.saturating_sub(self.young.len())
    }

    /// When it next gains room, unless an attempt ends before that.
    pub fn widens_at(&self) -> Instant {
        self.young.next_due()
    }

    pub fn enter(&mut self, claim: u64, now: Instant) {
        self.young.insert(claim, now + YOUNG_FOR, ());
    }

    /// A refusal has no wait. It tells of its own service, which pauses for it.
    pub fn leave(&mut self, claim: u64, waited: Option<Duration>) {
        self.young.remove(claim);
        let step = waited.map_or(0, |it| if it > PROMPT_WAIT_MAX { -1 } else { 1 });
        self.size = self.size.saturating_add_signed(step).clamp(ATTEMPTS_MIN, ATTEMPTS_MAX);
    }
}
