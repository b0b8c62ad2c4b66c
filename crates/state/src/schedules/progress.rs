//! One schedule's row: how far it has come, and what became of its latest ticks.

mod rewinding;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::schedule::{Firing, MissCause, Missed, ScheduleEvent, ScheduleStatus};
use torpor_model::{Digest, GenerationRecord, OutcomeKind, Revision, Schedule, ServiceId, Span};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::rewinding::{Exceptions, SetBack};
use super::timeline::Timeline;
use super::{Due, Place, ScheduleId};
use crate::rows::{self, DiskError, Row, Rows, RowsMut, Space};
use crate::unsettled::lost_in_backup;

const RECENT_EVENTS_MAX: usize = 16;
/// Comes first among a row's optional fields, where other rows have a time or `u64::MAX`.
const RESERVED: u64 = u64::MAX - 1;

#[derive(Serialize, Deserialize)]
pub(super) struct Progress {
    status: ScheduleStatus,
    /// A copy of its entry in the index.
    due: Due,
    /// Its tick lies behind the cursor, and its guest has not been called. If so, that follows the rest of the row.
    #[serde(skip)]
    pub is_reserved: bool,
    /// The earliest tick that a claim has passed over. It comes next, once there is one.
    #[serde(skip)]
    first_passed_ms: Option<u64>,
    /// This follows that, once there is one.
    #[serde(skip)]
    set_back: Option<SetBack>,
    /// And so does this.
    #[serde(skip)]
    exceptions: Exceptions,
}

fn ms(span: Span) -> u64 {
    span.0.as_millis() as u64
}

fn tick_after(schedule: &Schedule, unix_ms: u64) -> u64 {
    schedule.cron.first_from(unix_ms / 1000 + 1) * 1000
}

/// A firing that ended during a backup may have called services whose shards were read before it did.
/// Returns what the backup keeps of a schedule's row, and None for any other.
pub(crate) fn doubt_firings(row: &Row, began_ms: u64) -> Option<Bytes> {
    row.key.first().filter(|space| **space == Space::Schedule as u8)?;
    let mut progress = Progress::decode(&row.value).ok()?;
    for event in &mut progress.status.recent {
        if let ScheduleEvent::Fired(firing @ Firing { outcome: OutcomeKind::Success, .. }) = event
            && let Some(timing) = firing.timing
            && firing.due_unix_ms + (timing.overhead_us + timing.run_us) / 1000 > began_ms
        {
            let problem = lost_in_backup();
            (firing.outcome, firing.status) = (problem.code.kind(), problem.code.status());
            firing.problem = Some(problem);
        }
    }
    Some(progress.encode().into())
}

impl Progress {
    /// A new schedule, which is yet to be given its revision.
    pub fn start(
        service: &ServiceId,
        id: ScheduleId,
        schedule: &Schedule,
        record: &GenerationRecord,
        timeline: &mut Timeline,
    ) -> Progress {
        let status = ScheduleStatus {
            schedule: schedule.clone(),
            since: record.generation,
            next_tick_unix_ms: tick_after(schedule, timeline.start_ms(record.created_unix_ms)),
            fired: 0,
            missed: 0,
            rewinds: 0,
            recent: Vec::new(),
        };
        let due = Due {
            place: Place { unix_ms: 0, id },
            service: service.clone(),
            cron: schedule.cron.to_string(),
            path: schedule.path.clone(),
            component: Digest([0; 32]),
            timeout: Duration::ZERO,
            tick_ms: 0,
            due_ms: 0,
            expires_ms: 0,
        };
        let mut progress = Progress {
            status,
            due,
            is_reserved: false,
            first_passed_ms: None,
            set_back: None,
            exceptions: Exceptions::default(),
        };
        progress.aim(timeline);
        progress
    }

    pub fn decode(mut value: &[u8]) -> Result<Self, DiskError> {
        let mut progress: Progress = rows::take(&mut value)?;
        let mut rest = value;
        if rows::take_or_default::<u64>(&mut rest)? == RESERVED {
            (progress.is_reserved, value) = (true, rest);
        }
        if value.is_empty() {
            return Ok(progress);
        }
        let first_passed_ms = Some(rows::take(&mut value)?).filter(|it| *it != u64::MAX);
        let set_back = (!value.is_empty()).then(|| rows::take(&mut value)).transpose()?;
        let exceptions = rows::take_or_default(&mut value)?;
        Ok(Progress { first_passed_ms, set_back, exceptions, ..progress })
    }

    fn encode(&self) -> Vec<u8> {
        let mut row = rows::encode(self);
        if self.is_reserved {
            row.extend(rows::encode(&RESERVED));
        }
        match (self.first_passed_ms, self.set_back) {
            (None, None) => {}
            (Some(first_ms), None) => row.extend(rows::encode(&first_ms)),
            (first_ms, Some(it)) => {
                row.extend(rows::encode(&(first_ms.unwrap_or(u64::MAX), it, &self.exceptions)));
            }
        }
        row
    }

    pub fn find(
        rows: &impl Rows,
        service: &ServiceId,
        id: ScheduleId,
    ) -> Result<Option<Self>, DiskError> {
        rows.get(&id.key(service).0)?.map(|value| Progress::decode(&value)).transpose()
    }

    /// None if the schedule has moved on from the tick at `place`, or was removed, and perhaps added again.
    pub fn at(
        rows: &impl Rows,
        service: &ServiceId,
        place: Place,
    ) -> Result<Option<Self>, DiskError> {
        Ok(Progress::find(rows, service, place.id)?.filter(|it| it.place() == place))
    }

    pub fn load(rows: &impl Rows, service: &ServiceId, id: ScheduleId) -> Result<Self, DiskError> {
        let missing = || DiskError::Damaged(format!("a schedule of {service} has no row"));
        Progress::find(rows, service, id)?.ok_or_else(missing)
    }

    pub fn store(&self, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        self.place().key().put(rows, &self.due)?;
        self.store_own_row(rows)
    }

    /// For a change that leaves its entry in the index as it is.
    pub fn store_own_row(&self, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        rows.put(&self.place().id.key(&self.due.service).0, &self.encode())
    }

    pub fn delete(self, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        rows.delete(&self.place().key().0)?;
        rows.delete(&self.place().id.key(&self.due.service).0)
    }

    pub fn place(&self) -> Place {
        self.due.place
    }

    pub fn due(&self) -> &Due {
        &self.due
    }

    /// A rewind makes later ticks due again, which voids their earlier reports as too late. The row
    /// keeps those, so that stored entries apply as they did.
    pub fn into_status(mut self) -> ScheduleStatus {
        let (cron, mut void_after_ms) = (&self.status.schedule.cron, u64::MAX);
        self.status.recent.retain_mut(|event| match event {
            ScheduleEvent::Rewound { to_unix_ms } => {
                void_after_ms = void_after_ms.min(*to_unix_ms);
                true
            }
            ScheduleEvent::Missed(missed @ Missed { cause: MissCause::TooLate, .. })
                if missed.last_unix_ms > void_after_ms =>
            {
                let from = missed.first_unix_ms / 1000;
                let (count, last) = cron.count(from..from.max(void_after_ms / 1000 + 1));
                (missed.count, missed.last_unix_ms) = (count, last.unwrap_or_default() * 1000);
                count > 0
            }
            _ => true,
        });
        self.status
    }

    /// The next tick may be claimed already, so a new jitter counts only from the one after it.
    pub fn revise(&mut self, schedule: &Schedule, stable: &Revision) {
        self.status.schedule = schedule.clone();
        self.due.component =
            stable.code(stable.component(&schedule.path).expect("the revision is valid"));
        self.due.timeout = stable.limits.timeout.0;
        self.due.expires_ms = self.due.due_ms + ms(schedule.grace);
    }

    /// Moves its entry in the index to its next tick.
    pub fn advance(
        mut self,
        rows: &mut impl RowsMut,
        timeline: &Timeline,
    ) -> Result<(), DiskError> {
        rows.delete(&self.place().key().0)?;
        self.is_reserved = false;
        self.follow_set_back(timeline);
        self.aim(timeline);
        self.store(rows)
    }

    /// Moves its entry in the index to a later time, for the same tick.
    pub fn put_off(mut self, unix_ms: u64, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        rows.delete(&self.place().key().0)?;
        (self.due.place.unix_ms, self.is_reserved) = (unix_ms, false);
        self.store(rows)
    }

    /// Its claimed tick has not run, and may be claimed again.
    pub fn give_back(self, rows: &mut impl RowsMut, timeline: &Timeline) -> Result<(), DiskError> {
        match self.set_back.is_some_and(|it| it.is_pending) {
            true => self.advance(rows, timeline),
            false => self.put_off(timeline.cursor.unix_ms + 1, rows),
        }
    }

    fn aim(&mut self, timeline: &Timeline) {
        self.due.tick_ms = self.status.next_tick_unix_ms;
        self.due.due_ms = self.due_ms(self.due.tick_ms);
        self.due.expires_ms = self.due.due_ms + ms(self.status.schedule.grace);
        self.due.place.unix_ms = timeline.place_for(self.due.due_ms);
    }

    /// Always before the next tick.
    fn due_ms(&self, tick_ms: u64) -> u64 {
        let schedule = &self.status.schedule;
        let jitter_ms = ms(schedule.jitter).min(tick_after(schedule, tick_ms) - tick_ms);
        tick_ms + xxh3_64_with_seed(&self.due.place.id.0, tick_ms) % jitter_ms.max(1)
    }

    pub fn fire(&mut self, firing: Firing) {
        self.status.fired += 1;
        self.status.next_tick_unix_ms = tick_after(&self.status.schedule, self.due.tick_ms);
        self.report(ScheduleEvent::Fired(firing));
    }

    /// Exactly the ticks up to this are past their grace, given that the next one is.
    pub fn expired_until_ms(&self, now_ms: u64) -> u64 {
        let Schedule { cron, grace, .. } = &self.status.schedule;
        let due_by_ms = now_ms.saturating_sub(ms(*grace) + 1).max(self.due.tick_ms);
        let (_, last) = cron.count(self.due.tick_ms / 1000..due_by_ms / 1000 + 1);
        let last_ms = last.expect("the first is a tick") * 1000;
        if self.due_ms(last_ms) <= due_by_ms { last_ms } else { last_ms - 1 }
    }

    /// Ticks up to this are past their grace, whatever their jitter.
    pub fn surely_expired_until_ms(&self, now_ms: u64) -> u64 {
        let Schedule { jitter, grace, .. } = self.status.schedule;
        now_ms.saturating_sub(ms(jitter) + ms(grace) + 1)
    }

    /// Passes over the next tick, and over all others up to `until_ms`. Returns the last.
    pub fn miss(&mut self, until_ms: u64, cause: MissCause) -> u64 {
        let (status, first_unix_ms) = (&mut self.status, self.due.tick_ms);
        let seconds = first_unix_ms / 1000..until_ms.max(first_unix_ms) / 1000 + 1;
        let (count, last) = status.schedule.cron.count(seconds);
        let last_unix_ms = last.expect("the first is a tick") * 1000;
        status.missed += count;
        status.next_tick_unix_ms = tick_after(&status.schedule, last_unix_ms);
        match status.recent.first_mut() {
            Some(ScheduleEvent::Missed(earlier)) if earlier.cause == cause => {
                (earlier.count, earlier.last_unix_ms) = (earlier.count + count, last_unix_ms);
            }
            _ => self.report(ScheduleEvent::Missed(Missed {
                count,
                first_unix_ms,
                last_unix_ms,
                cause,
            })),
        }
        last_unix_ms
    }

    /// A claim is about to pass over the next tick.
    pub fn note_passed(&mut self) {
        let first_ms = self.first_passed_ms.get_or_insert(self.due.tick_ms);
        *first_ms = self.due.tick_ms.min(*first_ms);
    }

    fn report(&mut self, event: ScheduleEvent) {
        self.status.recent.truncate(RECENT_EVENTS_MAX - 1);
        self.status.recent.insert(0, event);
    }
}
