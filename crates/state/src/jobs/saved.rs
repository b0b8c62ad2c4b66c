//! Jobs out of a backup's rows, and into a service that is being restored.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use torpor_model::call::job::{JobId, JobRest, JobState, JobStatus, SavedJob};

use super::doubted::JobRow;
use super::queue::{Job, Lane, Place, Queue};
use crate::GroupTime;
use crate::rows::{self, DiskError, Row, RowsMut, Stop};

/// Puts the jobs of a shard together from their rows, which come in the order of their keys.
pub(crate) struct JobReader {
    /// The time on the shard's clock.
    pub now: GroupTime,
    /// By the keys of their records: jobs that are not to count as done, with what is to take their place.
    pub doubted: BTreeMap<Bytes, Option<SavedJob>>,
    /// Those whose requests have yet to come.
    open: BTreeMap<JobId, Job>,
}

impl JobReader {
    pub fn new(now: GroupTime) -> JobReader {
        JobReader { now, doubted: BTreeMap::new(), open: BTreeMap::new() }
    }

    pub fn read(
        &mut self,
        (kind, id): (JobRow, JobId),
        row: &Row,
    ) -> Result<Option<SavedJob>, DiskError> {
        if kind == JobRow::Request {
            let request = JobRest::Request(rows::decode(&row.value)?);
            return Ok(self.open.remove(&id).map(|job| of(id, job, request)));
        }
        let (job, doubted): (Job, _) = (rows::decode(&row.value)?, self.doubted.remove(&row.key));
        let left =
            JobRest::KeptFor(Duration::from_millis(job.place.time.saturating_sub(self.now.0)));
        Ok(match (job.lane, doubted) {
            (Lane::Done | Lane::DoneWithKey, Some(instead)) => instead,
            // Nothing depends on its record.
            (Lane::Done, None) => None,
            (Lane::DoneWithKey | Lane::Cancelled, _) => Some(of(id, job, left)),
            _ => self.open.insert(id, job).and(None),
        })
    }
}

pub(super) fn of(id: JobId, mut job: Job, rest: JobRest) -> SavedJob {
    // Only a part of the attempt's writes may be there.
    if job.lane == Lane::Running {
        (job.lane, job.attempts) = (Lane::Ready, job.attempts - 1);
    }
    let (attempts_before, key) = (job.attempts_before, job.key.take());
    SavedJob { status: job.status(id), attempts_before, key, rest }
}

/// Decides everything before it changes a row. A job that is there already stays as it is.
pub(super) fn restore(
    rows: &mut impl RowsMut,
    queue: &mut Queue,
    saved: &[SavedJob],
    quota_bytes: u64,
) -> Result<(), Stop> {
    let mut new = BTreeMap::new();
    for it in saved {
        if queue.job(rows, it.status.id)?.is_none() {
            new.insert(it.status.id, (job_of(it), &it.rest));
        }
    }
    let bytes = new.values().map(|(job, rest)| match rest {
        JobRest::Request(_) => job.open_bytes(),
        JobRest::KeptFor(_) => job.record_bytes(),
    });
    if queue.account.bytes + bytes.sum::<u64>() > quota_bytes {
        return Err(queue.account.over_quota(queue.service, quota_bytes).into());
    }
    if queue.head.done_max == 0 {
        queue.head.done_max = super::operations::done_max(quota_bytes);
    }
    for (id, (job, rest)) in new {
        match rest {
            JobRest::Request(request) => queue.add(rows, id, job, request)?,
            &JobRest::KeptFor(span) => queue.add_ended(rows, id, job, span)?,
        }
    }
    Ok(())
}

fn job_of(SavedJob { status, attempts_before, key, rest }: &SavedJob) -> Job {
    let JobStatus { method, path, attempts, attempts_max, last, .. } = status.clone();
    let (lane, request_bytes) = match (rest, status.state) {
        (JobRest::Request(it), JobState::Dead) => (Lane::Dead, crate::size_of(it)),
        // That lane is in the order in which they came due.
        (JobRest::Request(it), _) => (Lane::Delayed, crate::size_of(it)),
        (JobRest::KeptFor(_), JobState::Cancelled) => (Lane::Cancelled, 0),
        (JobRest::KeptFor(_), _) => (Lane::DoneWithKey, 0),
    };
    Job {
        over_by: None,
        lane,
        place: Place::default(),
        method,
        path,
        attempts,
        attempts_before: *attempts_before,
        attempts_max,
        created_ms: status.created_unix_ms,
        due_ms: status.due_unix_ms,
        ended_ms: status.ended_unix_ms,
        claim: None,
        last,
        key: key.clone(),
        request_bytes: request_bytes as u64,
    }
}
