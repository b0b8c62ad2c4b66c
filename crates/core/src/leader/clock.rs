//! The leader's part in the group's replicated clock: it stamps entries, and has expired rows swept.

use std::time::Duration;

use torpor_model::Instant;

use crate::config::shrink;
use crate::state::{GroupClock, GroupTime};

/// The most time that a change of leader can lose, and so add to how long a row is kept.
const UNRECORDED_MAX: Duration = Duration::from_secs(60);

pub(super) struct LeaderClock {
    inherited: GroupTime,
    inherited_at: Instant,
    /// As of the last applied entry.
    pub applied: GroupClock,
}

impl LeaderClock {
    pub fn new(applied: GroupClock, now: Instant) -> LeaderClock {
        // So no entry of a later term has the time of a backup's mark. The election took as long.
        let inherited = applied.now + Duration::from_millis(1);
        LeaderClock { inherited, inherited_at: now, applied }
    }

    pub fn time(&self, now: Instant) -> GroupTime {
        self.inherited + shrink(now - self.inherited_at)
    }

    /// A group with no expiring rows writes nothing while it is idle.
    pub fn needs_sweep(&self, now: Instant) -> bool {
        let GroupClock { now: recorded, due } = self.applied;
        due.is_some_and(|due| self.time(now) >= due.min(recorded + UNRECORDED_MAX))
    }
}
