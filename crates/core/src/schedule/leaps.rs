//! Finding where the wall time has stepped ahead, by comparing it with the time that has passed.

use torpor_model::Instant;
use torpor_state::schedules::ScheduleCommand;

use crate::config::{LEASE, max_elapsed};

#[derive(Default)]
pub(super) struct Leaps {
    last: Option<(u64, Instant)>,
    /// From when to when.
    unlogged: Option<(u64, u64)>,
}

impl Leaps {
    /// Only a leap from before `until_ms` counts. A reading may be late by a lease.
    pub fn watch(&mut self, unix_ms: u64, until_ms: u64, now: Instant) {
        let Some((last_ms, at)) = self.last.replace((unix_ms, now)) else { return };
        let from_ms = last_ms + (now - at).as_millis() as u64;
        let latest_ms = last_ms + (max_elapsed(now - at) + LEASE).as_millis() as u64;
        if from_ms < until_ms && unix_ms > latest_ms {
            self.unlogged = Some((self.unlogged.map_or(from_ms, |it| it.0.min(from_ms)), unix_ms));
        }
    }

    /// It comes before any claim, until the shard's last leap is this one.
    pub fn command(&mut self, logged_to_ms: u64) -> Option<ScheduleCommand> {
        self.unlogged.take_if(|(_, to_ms)| *to_ms == logged_to_ms);
        self.unlogged.map(|(from_ms, to_ms)| ScheduleCommand::Leap { from_ms, to_ms })
    }
}
