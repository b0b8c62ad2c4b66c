//! How the leader of a stopping node finds a moment to step down.
//!
//! Its successor records every tick that is still claimed as lost. So it stops claiming, and steps down
//! when its firings are recorded. Beside a slow firing it claims on, or the shard's other ticks would
//! wait for that one.

use std::time::Duration;

use super::{Chore, Leader};
use crate::io::Io;
use crate::schedule::Step;

/// Well within the shortest grace of a schedule.
const SLOW_FIRING: Duration = Duration::from_millis(500);
/// Slow firings may overlap for ever, so from then on ticks are late instead.
const CLAIMS_END: Duration = Duration::from_secs(15);
/// This leaves time for an election before the driver gives up.
const FIRINGS_WAIT: Duration = Duration::from_secs(20);

impl Leader {
    /// Returns whether to step down now.
    pub fn retire(&mut self, has_successor: bool, io: &Io) -> bool {
        let Some(since) = io.stopping.since else { return false };
        let waited = io.now - since;
        let is_slow = self.scheduler.firings.any_called_before(io.now - SLOW_FIRING);
        self.scheduler.paused =
            if has_successor { !is_slow || waited >= CLAIMS_END } else { io.stopping.closed };
        !self.has_firings() || waited >= FIRINGS_WAIT
    }

    pub fn has_firings(&self) -> bool {
        self.scheduler.firings.len() > 0 || self.chores.contains(&Chore::Schedules(Step::Advance))
    }
}
