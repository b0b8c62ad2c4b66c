//! How one schedule follows the clocks back.
//!
//! If they go back to before it was added, nothing tells whether they were wrong then or are wrong now. So
//! it fires the ticks that they run through, but none that they leap over on their way back.

use serde::{Deserialize, Serialize};
use torpor_model::schedule::{ScheduleEvent, ScheduleStatus};

use super::{Progress, Timeline, tick_after};
use crate::catalog;
use crate::rows::{DiskError, Rows, RowsMut};

/// The shard's last rewind.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SetBack {
    to_ms: u64,
    /// When the schedule was added.
    added_ms: u64,
    /// The schedule has yet to follow, as its tick is claimed.
    pub is_pending: bool,
}

/// Beyond it the oldest is forgotten, and a rewind to before that takes too many ticks out of `missed`.
const SKIPPED_MAX: usize = 8;

/// Where a schedule's past differs from its shard's. Each stretch has its first and its last millisecond.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Exceptions {
    /// It has fired no tick of this, whatever others did.
    unfired: (u64, u64),
    /// Their ticks were before its start, and were neither fired nor counted.
    skipped: Vec<(u64, u64)>,
}

impl Progress {
    /// Follows the clocks back at once, or else when its claim ends.
    pub fn set_back(
        mut self,
        to_ms: u64,
        rows: &mut impl RowsMut,
        timeline: &Timeline,
    ) -> Result<(), DiskError> {
        let pending = self.set_back.filter(|it| it.is_pending);
        let to_ms = pending.map_or(to_ms, |it| it.to_ms.min(to_ms));
        self.set_back = Some(SetBack { to_ms, added_ms: self.added_ms(rows)?, is_pending: true });
        let unfired = &mut self.exceptions.unfired;
        *unfired = timeline.unfired(self.status.next_tick_unix_ms, *unfired);
        match self.place() <= timeline.cursor {
            true => self.store(rows),
            false => self.advance(rows, timeline),
        }
    }

    pub(super) fn follow_set_back(&mut self, timeline: &Timeline) {
        let Some(set_back) = self.set_back.as_mut().filter(|it| it.is_pending) else { return };
        set_back.is_pending = false;
        // One that was added after the clocks went back has started where the shard still was.
        let to_ms = match self.status.fired + self.status.missed {
            0 => set_back.to_ms.min(set_back.added_ms),
            _ => set_back.to_ms,
        };
        self.uncount_missed(to_ms, timeline);
        let Exceptions { unfired, skipped } = &mut self.exceptions;
        unfired.0 = unfired.0.max(self.status.next_tick_unix_ms);
        skipped.retain_mut(|(first, last)| {
            *last = to_ms.min(*last);
            first <= last
        });
        self.rewind(to_ms);
    }

    fn added_ms(&self, rows: &impl Rows) -> Result<u64, DiskError> {
        if let Some(known) = self.set_back {
            return Ok(known.added_ms);
        }
        let record = catalog::generation(rows, &self.due.service, self.status.since)?;
        Ok(record.map_or_else(|| self.before_first_tick_ms(), |it| it.created_unix_ms))
    }

    /// Goes back from the next tick by as many as it has counted.
    fn before_first_tick_ms(&self) -> u64 {
        let ScheduleStatus { schedule, next_tick_unix_ms, fired, missed, .. } = &self.status;
        let (mut earliest, mut latest, mut left) = (0, next_tick_unix_ms / 1000, fired + missed);
        while left > 0 && earliest < latest {
            let middle = u64::midpoint(earliest, latest);
            match left.checked_sub(schedule.cron.count(middle..latest).0) {
                Some(rest) => (latest, left) = (middle, rest),
                None => earliest = middle + 1,
            }
        }
        (schedule.cron.first_from(latest) * 1000).saturating_sub(1)
    }

    /// The clocks have leapt over its next tick, to `until_ms`. Returns whether that was from before its start.
    pub fn skip_before_start(&mut self, until_ms: u64) -> bool {
        let until_ms = self.set_back.map_or(0, |it| it.added_ms.min(until_ms));
        if until_ms < self.due.tick_ms {
            return false;
        }
        let skipped = &mut self.exceptions.skipped;
        skipped.push((self.due.tick_ms, until_ms));
        skipped.drain(..skipped.len().saturating_sub(SKIPPED_MAX));
        self.status.next_tick_unix_ms = tick_after(&self.status.schedule, until_ms);
        self.status.rewinds += 1;
        self.report(ScheduleEvent::Rewound { to_unix_ms: until_ms });
        true
    }

    /// Its next tick lies in a stretch that is barred up to `until_ms`. Returns how much of that it must pass over.
    pub fn may_have_fired_until_ms(&self, until_ms: u64) -> Option<u64> {
        match self.exceptions.unfired {
            (first, last) if last < first.max(self.due.tick_ms) => Some(until_ms),
            (first, _) => (self.due.tick_ms < first).then(|| until_ms.min(first - 1)),
        }
    }

    /// The ticks after `to_ms` that are not barred will be due again. None of them has fired, so from the
    /// first that was passed over up to the next, all were skipped or counted as missed.
    pub fn uncount_missed(&mut self, to_ms: u64, timeline: &Timeline) {
        let Some(first_passed_ms) = self.first_passed_ms else { return };
        let status = &mut self.status;
        let ticks = |(first_ms, last_ms): (u64, u64)| {
            let from_ms = first_ms.max(to_ms + 1).max(first_passed_ms);
            let before_ms = last_ms.saturating_add(1).min(status.next_tick_unix_ms);
            let seconds = from_ms.div_ceil(1000)..before_ms.div_ceil(1000);
            if seconds.is_empty() { 0 } else { status.schedule.cron.count(seconds).0 }
        };
        let open = |(first, last): (u64, u64)| {
            let barred =
                timeline.barred().iter().map(|it| ticks((it.0.max(first), it.1.min(last))));
            ticks((first, last)) - barred.sum::<u64>()
        };
        let skipped: u64 = self.exceptions.skipped.iter().copied().map(open).sum();
        status.missed = (status.missed + skipped).saturating_sub(open((0, u64::MAX)));
    }

    /// Takes the next tick back to the first after `to_ms`, if it is later than that.
    pub fn rewind(&mut self, to_ms: u64) {
        if tick_after(&self.status.schedule, to_ms) < self.status.next_tick_unix_ms {
            self.status.next_tick_unix_ms = tick_after(&self.status.schedule, to_ms);
            self.status.rewinds += 1;
            self.report(ScheduleEvent::Rewound { to_unix_ms: to_ms });
        }
    }
}
