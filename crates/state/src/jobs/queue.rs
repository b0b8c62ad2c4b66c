//! The rows of one service's jobs.
//!
//! Each job has a record under its ID, a row with its request until it ends, and a row in one *lane*, which orders it.
//! The service's *head* has each lane's length and first place, so no scan passes the rows that earlier ones deleted.
//!
//! The two lanes that every job passes are *numbered*: their places are consecutive, so their rows are read by key.
//! A scan would have the store sort all that has changed, and seek in each of its runs.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::call::job::{
    AttemptResult, Backlog, DETAIL_BYTES_MAX, JobId, JobKey, JobRequest, JobSettings, JobState,
    JobStatus,
};
use torpor_model::limits::JOB_PATH_BYTES_MAX;
use torpor_model::{GenerationRecord, Release, Revision, ServiceId};

use super::{Prospect, index};
use crate::data_account::Account;
use crate::key_value::Expiring;
use crate::rows::{self, DiskError, Key, Rows, RowsMut, Space};
use crate::storage::ROW_OVERHEAD_BYTES;
use crate::timing::max_elapsed;
use crate::{GroupTime, Life, Token, catalog};

/// No manifest can grant a store of this name.
pub(super) const STORE: &str = "#jobs";
const METHOD_BYTES_MAX: usize = 16;
/// A job's record and its row in a lane, apart from its path and its key.
pub(super) const RECORD_BYTES: u64 = 2 * ROW_OVERHEAD_BYTES + 96;
/// Its request's row, and room for the cause of a failure. So no attempt needs more room than its job was given.
pub(super) const OPEN_BYTES: u64 = ROW_OVERHEAD_BYTES + DETAIL_BYTES_MAX as u64;
/// A record outlives its time by up to this part of it, so that one visit drops many.
const SWEEP_PARTS: u32 = 16;
const SWEEP_AFTER_MIN: Duration = Duration::from_secs(1);

/// The first place of a numbered lane, which leaves room before it.
const FIRST_NUMBER: u64 = 1 << 48;
/// Once so many places of a numbered lane were empty, a scan finds the rest.
const GAPS_MAX: usize = 64;

/// Each says what its places' times are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lane {
    /// None. Jobs lie in the order in which they came due.
    Ready,
    /// When the job is due, by the wall clocks.
    Delayed,
    /// None. Jobs lie in the order of their claims.
    Running,
    /// Its end, by the group's clock. So for all that follow.
    Dead,
    Done,
    /// When its record expires.
    DoneWithKey,
    Cancelled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Place {
    pub time: u64,
    pub sequence: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Time {
    pub unix_ms: u64,
    pub group: GroupTime,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Job {
    pub lane: Lane,
    pub place: Place,
    pub method: String,
    pub path: String,
    pub attempts: u32,
    /// Those before its last retry. They do not count toward its pauses.
    pub attempts_before: u32,
    pub attempts_max: u32,
    pub created_ms: u64,
    pub due_ms: u64,
    pub ended_ms: Option<u64>,
    /// While it runs.
    pub claim: Option<Token>,
    pub last: Option<AttemptResult>,
    pub key: Option<JobKey>,
    pub request_bytes: u64,
    /// While it is delayed: when its [wait](super::waits) is over at the latest. It follows the record in its row.
    #[serde(skip)]
    pub over_by: Option<GroupTime>,
}

/// A row of a lane.
pub(super) struct Listed {
    pub place: Place,
    pub id: JobId,
    pub claim: Option<Token>,
    due_ms: u64,
}

/// It exists while the service has any job, or any key that expires.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Head {
    /// None while the service takes no jobs.
    pub settings: Option<JobSettings>,
    /// For the records of jobs without a key.
    retention: Duration,
    /// So many of those are kept at most.
    pub done_max: u64,
    lanes: [(u64, Place); Lane::ALL.len()],
    /// How many jobs have joined each lane at its end.
    joined: [u64; Lane::ALL.len()],
    /// Of the first job that is ready.
    oldest_due_ms: u64,
    timer_ms: Option<u64>,
    indexed_ms: Option<u64>,
    pub ended_bytes: u64,
}

/// A service's jobs within one entry or one query. Whoever changes any must [`close`](Queue::close) it.
pub(super) struct Queue<'a> {
    pub service: &'a ServiceId,
    pub time: Time,
    pub head: Head,
    pub account: Account,
    bytes_before: u64,
    store: Key,
    /// The lanes whose first job has left. The head then has a place before their first.
    advanced: [bool; Lane::ALL.len()],
}

impl Lane {
    /// In the order of a listing.
    pub const ALL: [Lane; 7] = [
        Lane::Ready,
        Lane::Delayed,
        Lane::Running,
        Lane::Dead,
        Lane::Done,
        Lane::DoneWithKey,
        Lane::Cancelled,
    ];
    const ENDED: [Lane; 3] = [Lane::Done, Lane::DoneWithKey, Lane::Cancelled];

    fn is_numbered(self) -> bool {
        matches!(self, Lane::Ready | Lane::Running)
    }

    pub fn is_done(self) -> bool {
        self.state() == JobState::Done
    }

    pub fn state(self) -> JobState {
        match self {
            Lane::Ready | Lane::Delayed => JobState::Waiting,
            Lane::Running => JobState::Running,
            Lane::Dead => JobState::Dead,
            Lane::Done | Lane::DoneWithKey => JobState::Done,
            Lane::Cancelled => JobState::Cancelled,
        }
    }
}

impl Job {
    /// It is due at once.
    pub fn new(request: &JobRequest, attempts_max: u32, key: Option<JobKey>, now_ms: u64) -> Job {
        let cut = |text: &str, bytes| text[..text.floor_char_boundary(bytes)].to_owned();
        Job {
            lane: Lane::Ready,
            place: Place::default(),
            method: cut(&request.method, METHOD_BYTES_MAX),
            path: cut(request.target.split('?').next().unwrap_or_default(), JOB_PATH_BYTES_MAX),
            attempts: 0,
            attempts_before: 0,
            attempts_max,
            created_ms: now_ms,
            due_ms: now_ms,
            ended_ms: None,
            claim: None,
            last: None,
            key,
            request_bytes: crate::size_of(request) as u64,
            over_by: None,
        }
    }

    pub fn record_bytes(&self) -> u64 {
        RECORD_BYTES + (self.method.len() + self.path.len() + crate::size_of(&self.key)) as u64
    }

    /// Until it ends.
    pub fn open_bytes(&self) -> u64 {
        self.record_bytes() + OPEN_BYTES + self.request_bytes
    }

    pub fn status(self, id: JobId) -> JobStatus {
        JobStatus {
            id,
            state: self.lane.state(),
            method: self.method,
            path: self.path,
            attempts: self.attempts,
            attempts_max: self.attempts_max,
            created_unix_ms: self.created_ms,
            due_unix_ms: if self.over_by.is_some() { self.place.time } else { self.due_ms },
            ended_unix_ms: self.ended_ms,
            last: self.last,
        }
    }
}

impl Head {
    pub fn load(rows: &impl Rows, service: &ServiceId) -> Result<Option<Head>, DiskError> {
        Key::of_service(Space::JobHead, service).get(rows)
    }

    pub fn remove(self, rows: &mut impl RowsMut, service: &ServiceId) -> Result<(), DiskError> {
        index::shift(rows, service, self.indexed_ms, None)?;
        rows.delete(&Key::of_service(Space::JobHead, service).0)
    }

    /// `record` is the service's newest generation.
    pub fn configure(
        &mut self,
        rows: &impl Rows,
        service: &ServiceId,
        record: Option<&GenerationRecord>,
    ) -> Result<(), DiskError> {
        let revision = match record.and_then(|it| it.release.as_ref()) {
            // Up to store format 7, a generation had no life, and its canary's `[jobs]` did not count.
            Some(it) if it.canary.is_some() && Life::stored(rows, service)?.is_none() => {
                Some(&it.stable)
            }
            release => release.map(Release::of_jobs),
        };
        self.adopt(revision);
        Ok(())
    }

    pub fn adopt(&mut self, revision: Option<&Revision>) {
        self.settings = revision.and_then(|it| it.jobs);
        self.retention = revision.map_or(self.retention, |it| it.limits.key_retention.0);
    }

    pub fn count(&self, lane: Lane) -> u64 {
        self.lanes[lane as usize].0
    }

    /// Within an entry it may be too early.
    pub fn first_time(&self, lane: Lane) -> Option<u64> {
        let (count, first) = self.lanes[lane as usize];
        (count > 0).then_some(first.time)
    }

    pub fn backlog(&self) -> Backlog {
        Backlog {
            waiting: self.count(Lane::Ready) + self.count(Lane::Delayed),
            due: self.count(Lane::Ready),
            running: self.count(Lane::Running),
            dead: self.count(Lane::Dead),
            oldest_due_unix_ms: (self.count(Lane::Ready) > 0).then_some(self.oldest_due_ms),
        }
    }

    pub fn prospect(&self) -> Prospect {
        let backlog = self.settings.map(|_| self.backlog()).unwrap_or_default();
        Prospect {
            due: backlog.due,
            oldest_due_ms: backlog.oldest_due_unix_ms,
            running: self.count(Lane::Running),
            concurrency: self.settings.map_or(0, |it| it.concurrency.into()),
            timer_ms: self.timer_ms,
            ..Prospect::default()
        }
    }

    fn set_first(&mut self, lane: Lane, place: Place, due_ms: u64) {
        self.lanes[lane as usize].1 = place;
        if lane == Lane::Ready {
            self.oldest_due_ms = due_ms;
        }
    }

    /// When the record at this time of its lane may go.
    fn expiry(&self, lane: Lane, time: u64) -> GroupTime {
        match lane {
            Lane::Done if self.count(lane) > self.done_max => GroupTime(0),
            Lane::Done => GroupTime(time) + self.retention,
            _ => GroupTime(time),
        }
    }

    fn first_expiry(&self, lane: Lane) -> Option<GroupTime> {
        Some(self.expiry(lane, self.first_time(lane)?))
    }

    /// Records expire by the group's clock, which never gains. The index is by the wall clocks, so this is a guess.
    fn sweep_ms(&self, now: Time) -> Option<u64> {
        let first = Lane::ENDED.into_iter().filter_map(|lane| self.first_expiry(lane)).min()?;
        let wait = match first.0.saturating_sub(now.group.0) {
            0 => Duration::ZERO,
            left_ms => {
                let slack = (self.retention / SWEEP_PARTS).max(SWEEP_AFTER_MIN);
                max_elapsed(Duration::from_millis(left_ms)) + slack
            }
        };
        Some(now.unix_ms + wait.as_millis() as u64)
    }
}

impl<'a> Queue<'a> {
    /// None if the service has no head.
    pub fn open(
        rows: &impl Rows,
        service: &'a ServiceId,
        time: Time,
    ) -> Result<Option<Queue<'a>>, DiskError> {
        let Some(head) = Head::load(rows, service)? else { return Ok(None) };
        Ok(Some(Queue::new(service, time, head, Account::load(rows, service)?)))
    }

    pub fn open_or_begin(
        rows: &impl Rows,
        (service, account): (&'a ServiceId, Account),
        time: Time,
    ) -> Result<Queue<'a>, DiskError> {
        let head = match Head::load(rows, service)? {
            Some(head) => head,
            None => {
                let mut head = Head::default();
                head.configure(rows, service, catalog::current(rows, service)?.as_deref())?;
                head
            }
        };
        Ok(Queue::new(service, time, head, account))
    }

    fn new(service: &'a ServiceId, time: Time, head: Head, account: Account) -> Queue<'a> {
        let (store, advanced) = (account.store_key(service, STORE), Default::default());
        Queue { service, time, head, account, bytes_before: account.bytes, store, advanced }
    }

    /// Stores the head and the account, and puts the service where it belongs in the index.
    pub fn close(mut self, rows: &mut impl RowsMut) -> Result<Prospect, DiskError> {
        if self.account.bytes != self.bytes_before {
            self.account.store(rows, self.service)?;
        }
        for lane in Lane::ALL.into_iter().filter(|it| self.advanced[*it as usize]) {
            if let Some(first) = self.first(rows, lane, 1)?.pop() {
                self.head.set_first(lane, first.place, first.due_ms);
            }
        }
        let Queue { service, time, mut head, account, .. } = self;
        let keys_ms = account.expiring.map(Expiring::timer_ms);
        if keys_ms.is_none() && head.lanes.iter().all(|(count, _)| *count == 0) {
            return head.remove(rows, service).map(|()| Prospect::default());
        }
        let delay_ends_ms = head.settings.and(head.first_time(Lane::Delayed));
        head.timer_ms = [delay_ends_ms, head.sweep_ms(time), keys_ms].into_iter().flatten().min();
        let prospect = head.prospect();
        let indexed_ms = if prospect.due + prospect.running > 0 { Some(0) } else { head.timer_ms };
        index::shift(rows, service, head.indexed_ms, indexed_ms)?;
        Key::of_service(Space::JobHead, service).put(rows, &Head { indexed_ms, ..head })?;
        Ok(prospect)
    }

    pub fn record_key(&self, id: JobId) -> Key {
        self.store.clone().bytes(b"j").bytes(&id.0)
    }

    pub fn request_key(&self, id: JobId) -> Key {
        self.store.clone().bytes(b"r").bytes(&id.0)
    }

    fn lane_key(&self, lane: Lane) -> Key {
        self.store.clone().bytes(&[b'l', lane as u8])
    }

    fn place_key(&self, lane: Lane, place: Place) -> Key {
        self.lane_key(lane).number(place.time).number(place.sequence)
    }

    pub fn job(&self, rows: &impl Rows, id: JobId) -> Result<Option<Job>, DiskError> {
        let found = self.record_key(id).get_extended::<Job, GroupTime>(rows)?;
        Ok(found.map(|(job, over_by)| Job { over_by, ..job }))
    }

    /// Of a row in a lane.
    pub fn listed_job(&self, rows: &impl Rows, id: JobId) -> Result<Job, DiskError> {
        self.job(rows, id)?.ok_or_else(|| DiskError::Damaged(format!("the job {id} has no record")))
    }

    pub fn request(&self, rows: &impl Rows, id: JobId) -> Result<Option<JobRequest>, DiskError> {
        self.request_key(id).get(rows)
    }

    pub fn first(
        &self,
        rows: &impl Rows,
        lane: Lane,
        limit: usize,
    ) -> Result<Vec<Listed>, DiskError> {
        self.range(rows, lane, Place::default()..=u64::MAX.into(), limit)
    }

    pub fn range(
        &self,
        rows: &impl Rows,
        lane: Lane,
        places: std::ops::RangeInclusive<Place>,
        limit: usize,
    ) -> Result<Vec<Listed>, DiskError> {
        let (count, first) = self.head.lanes[lane as usize];
        let (mut next, limit) = (first.max(*places.start()), limit.min(count as usize));
        let listed = |value: &[u8]| {
            let (place, id, claim, due_ms) = rows::decode(value)?;
            Ok(Listed { place, id, claim, due_ms })
        };
        let (mut found, mut gaps) = (Vec::new(), 0);
        while found.len() < limit && next <= *places.end() {
            if !lane.is_numbered() || gaps == GAPS_MAX {
                let (start, end) =
                    (self.place_key(lane, next), self.place_key(lane, *places.end()));
                for row in rows.scan(&start.0, &end.0, limit - found.len())? {
                    found.push(listed(&row.value)?);
                }
                break;
            }
            match rows.get(&self.place_key(lane, next).0)? {
                Some(value) => found.push(listed(&value)?),
                None => gaps += 1,
            }
            // A listing's cursor may have any number.
            next.sequence = next.sequence.saturating_add(1);
        }
        Ok(found)
    }

    /// Takes a new job, whose `lane` and `due_ms` say where it goes.
    pub fn add(
        &mut self,
        rows: &mut impl RowsMut,
        id: JobId,
        mut job: Job,
        request: &JobRequest,
    ) -> Result<(), DiskError> {
        self.account.bytes += job.open_bytes();
        self.request_key(id).put(rows, request)?;
        let (lane, time) = (job.lane, job.due_ms);
        self.join(rows, id, &mut job, lane, time)
    }

    /// Takes the record of a job that ended elsewhere.
    pub fn add_ended(
        &mut self,
        rows: &mut impl RowsMut,
        id: JobId,
        mut job: Job,
        kept_for: Duration,
    ) -> Result<(), DiskError> {
        self.account.bytes += job.record_bytes();
        self.head.ended_bytes += job.record_bytes();
        let (lane, until) = (job.lane, self.time.group + kept_for);
        self.join(rows, id, &mut job, lane, until.0)
    }

    /// Stores a job, in another lane.
    pub fn shift(
        &mut self,
        rows: &mut impl RowsMut,
        (id, job): (JobId, &mut Job),
        lane: Lane,
        time: u64,
    ) -> Result<(), DiskError> {
        self.leave(rows, job.lane, job.place)?;
        self.join(rows, id, job, lane, time)
    }

    /// Ends a job for good. Only its record stays, for a time.
    pub fn end(
        &mut self,
        rows: &mut impl RowsMut,
        (id, job): (JobId, &mut Job),
        is_cancelled: bool,
    ) -> Result<(), DiskError> {
        rows.delete(&self.request_key(id).0)?;
        self.account.bytes -= job.open_bytes() - job.record_bytes();
        self.head.ended_bytes += job.record_bytes();
        job.ended_ms = Some(self.time.unix_ms);
        job.last.iter_mut().for_each(|last| last.detail.clear());
        let (now, retention) = (self.time.group, job.key.as_ref().map(|it| it.retention));
        let (lane, time) = match (is_cancelled, retention) {
            (true, _) => (Lane::Cancelled, now + retention.unwrap_or(self.head.retention)),
            (false, Some(retention)) => (Lane::DoneWithKey, now + retention),
            (false, None) => (Lane::Done, now),
        };
        self.shift(rows, (id, job), lane, time.0)
    }

    /// Drops up to `limit` records of each kind whose time is over.
    pub fn sweep(&mut self, rows: &mut impl RowsMut, limit: usize) -> Result<(), DiskError> {
        for lane in Lane::ENDED {
            if self.head.first_expiry(lane).is_none_or(|it| it > self.time.group) {
                continue;
            }
            for Listed { place, id, .. } in self.first(rows, lane, limit)? {
                if self.head.expiry(lane, place.time) > self.time.group {
                    break;
                }
                let job = self.listed_job(rows, id)?;
                self.forget(rows, id, &job)?;
            }
        }
        Ok(())
    }

    /// Drops the record of a job that has ended.
    pub fn forget(
        &mut self,
        rows: &mut impl RowsMut,
        id: JobId,
        job: &Job,
    ) -> Result<(), DiskError> {
        self.account.bytes -= job.record_bytes();
        self.head.ended_bytes -= job.record_bytes();
        self.leave(rows, job.lane, job.place)?;
        rows.delete(&self.record_key(id).0)
    }

    fn join(
        &mut self,
        rows: &mut impl RowsMut,
        id: JobId,
        job: &mut Job,
        lane: Lane,
        time: u64,
    ) -> Result<(), DiskError> {
        let joined = &mut self.head.joined[lane as usize];
        job.place = match lane.is_numbered() {
            true => Place { time: 0, sequence: FIRST_NUMBER + *joined },
            false => Place { time, sequence: *joined },
        };
        *joined += 1;
        self.put(rows, id, job, lane)
    }

    /// Stores a job that is ready again, before all others.
    pub fn put_back(
        &mut self,
        rows: &mut impl RowsMut,
        (id, job): (JobId, &mut Job),
    ) -> Result<(), DiskError> {
        let (1.., first) = self.head.lanes[Lane::Ready as usize] else {
            return self.shift(rows, (id, job), Lane::Ready, 0);
        };
        self.leave(rows, job.lane, job.place)?;
        job.place = Place { sequence: first.sequence - 1, ..first };
        self.put(rows, id, job, Lane::Ready)
    }

    fn put(
        &mut self,
        rows: &mut impl RowsMut,
        id: JobId,
        job: &mut Job,
        lane: Lane,
    ) -> Result<(), DiskError> {
        (job.lane, job.claim) = (lane, job.claim.filter(|_| lane == Lane::Running));
        let (count, first) = self.head.lanes[lane as usize];
        if count == 0 || job.place < first {
            self.head.set_first(lane, job.place, job.due_ms);
            self.advanced[lane as usize] = false;
        }
        self.head.lanes[lane as usize].0 += 1;
        self.place_key(lane, job.place).put(rows, &(job.place, id, job.claim, job.due_ms))?;
        job.over_by = job.over_by.filter(|_| lane == Lane::Delayed);
        match job.over_by {
            Some(over_by) => self.record_key(id).put(rows, &(&job, over_by)),
            None => self.record_key(id).put(rows, job),
        }
    }

    fn leave(
        &mut self,
        rows: &mut impl RowsMut,
        lane: Lane,
        place: Place,
    ) -> Result<(), DiskError> {
        let (count, first) = &mut self.head.lanes[lane as usize];
        *count -= 1;
        if *first == place {
            (first.sequence, self.advanced[lane as usize]) = (place.sequence + 1, true);
        }
        rows.delete(&self.place_key(lane, place).0)
    }
}

/// The last place of a time. No job has it.
impl From<u64> for Place {
    fn from(time: u64) -> Place {
        Place { time, sequence: u64::MAX }
    }
}
