//! Jobs out of a backup's rows, and into a service that is being restored.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::call::job::{JobId, JobRest, JobState, JobStatus, SavedJob};

use super::queue::{Job, Lane, Place, Queue};
use crate::GroupTime;
use crate::rows::{self, DiskError, RowsMut, Stop};

/// The jobs whose requests have yet to come. Those lie after all records.
#[derive(Default)]
pub(crate) struct OpenJobs(BTreeMap<JobId, Job>);

impl OpenJobs {
    /// Takes each row of a service's jobs in turn. `name` is its key after the store's, and `now` the backup's time.
    pub fn read(
        &mut self,
        (name, value): (&[u8], &[u8]),
        now: GroupTime,
    ) -> Result<Option<SavedJob>, DiskError> {
        let Some((kind, Ok(id))) = name.split_first().map(|(kind, id)| (*kind, id.try_into()))
        else {
            return Ok(None);
        };
        let id = JobId(id);
        let (mut job, rest) = match kind {
            b'j' => {
                let job: Job = rows::decode(value)?;
                let left = Duration::from_millis(job.place.time.saturating_sub(now.0));
                match job.lane {
                    // Nothing depends on its record.
                    Lane::Done => return Ok(None),
                    Lane::DoneWithKey | Lane::Cancelled => (job, JobRest::KeptFor(left)),
                    _ => return Ok(self.0.insert(id, job).and(None)),
                }
            }
            b'r' if let Some(job) = self.0.remove(&id) => {
                (job, JobRest::Request(rows::decode(value)?))
            }
            _ => return Ok(None),
        };
        // Only a part of the attempt's writes may be there.
        if job.lane == Lane::Running {
            (job.lane, job.attempts) = (Lane::Ready, job.attempts - 1);
        }
        let (attempts_before, key) = (job.attempts_before, job.key.take());
        Ok(Some(SavedJob { status: job.status(id), attempts_before, key, rest }))
    }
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
