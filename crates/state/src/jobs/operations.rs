//! What senders and owners do with jobs. Each is a key-value operation, and so has its fence and its receipt.

use torpor_model::call::job::{Cursor, JobCall, JobId, JobOp, JobPage, JobReply, JobState, NewJob};
use torpor_model::{Code, Generation, Problem, ServiceId};

use super::queue::{Job, Lane, OPEN_BYTES, Place, Queue, RECORD_BYTES, Time};
use super::saved;
use super::verdict::still_acts_ms;
use crate::data_account::Account;
use crate::planted::{Bug, Planted};
use crate::rows::{Rows, RowsMut, Stop};
use crate::{GroupTime, catalog};

/// The records of jobs that are done and had no key: at most this many, and about this part of the quota.
const DONE_MAX: u64 = 100_000;
const DONE_QUOTA_PARTS: u64 = 8;

/// About the most that it can add to what its tenant stores.
pub(crate) fn growth_bytes_max(call: &JobCall) -> u64 {
    match &call.op {
        JobOp::Send(job) => crate::size_of(job) as u64 + RECORD_BYTES + OPEN_BYTES,
        JobOp::Restore(jobs) => {
            crate::size_of(jobs) as u64 + jobs.len() as u64 * (RECORD_BYTES + OPEN_BYTES)
        }
        _ => 0,
    }
}

/// Decides everything before it changes a row.
pub(crate) fn write(
    rows: &mut impl RowsMut,
    data: (&ServiceId, Account),
    (call, generation, quota_bytes): (&JobCall, Generation, u64),
    now: GroupTime,
    planted: Planted,
) -> Result<JobReply, Stop> {
    let time = Time { unix_ms: call.unix_ms, group: now };
    let mut queue = Queue::open_or_begin(rows, data, time)?;
    let reply = match &call.op {
        JobOp::Send(new) => {
            if new.key.is_some()
                && let Some(first) = queue.job(rows, new.id)?
                && !(planted.has(Bug::JobKeyEndsWithJob) && first.lane.state() == JobState::Done)
            {
                return Ok(JobReply::Sent(first.key.map(|it| it.fingerprint)));
            }
            // Up to store format 7 a canary's `[jobs]` did not count, and so its generation took no job.
            if queue.head.settings.is_none()
                && let Some(current) = catalog::current(rows, data.0)?
                && let Some(release) = current.release.as_ref()
                && current.generation == generation
            {
                queue.head.adopt(Some(release.of_jobs()));
            }
            send(rows, &mut queue, new, quota_bytes, planted)?;
            JobReply::Sent(None)
        }
        &JobOp::Retry(id) => {
            let mut job = find(rows, &queue, id)?;
            if job.lane != Lane::Dead {
                return Err(conflict(&job, "only a dead one can be retried").into());
            }
            let attempts = job.attempts_max - job.attempts_before;
            job.attempts_before = job.attempts;
            job.attempts_max = job.attempts.saturating_add(attempts);
            // The clocks may have been set back since it died.
            let due_ms = job.due_ms.clamp(time.unix_ms, time.unix_ms + still_acts_ms());
            let lane = if due_ms > time.unix_ms { Lane::Delayed } else { Lane::Ready };
            (job.due_ms, job.ended_ms) = (due_ms, None);
            queue.shift(rows, (id, &mut job), lane, due_ms)?;
            JobReply::Job(job.status(id), None)
        }
        &JobOp::Cancel(id) => {
            let mut job = find(rows, &queue, id)?;
            match job.lane.state() {
                JobState::Waiting | JobState::Dead => queue.end(rows, (id, &mut job), true)?,
                JobState::Cancelled => {}
                JobState::Running | JobState::Done => {
                    let rule = "only one that waits or is dead can be cancelled";
                    return Err(conflict(&job, rule).into());
                }
            }
            JobReply::Job(job.status(id), None)
        }
        JobOp::Restore(jobs) => {
            saved::restore(rows, &mut queue, jobs, quota_bytes)?;
            JobReply::Sent(None)
        }
        JobOp::Get(_) | JobOp::List { .. } | JobOp::Recall(_) => {
            unreachable!("a read is sent as a query")
        }
    };
    queue.close(rows)?;
    Ok(reply)
}

fn send(
    rows: &mut impl RowsMut,
    queue: &mut Queue,
    new: &NewJob,
    quota_bytes: u64,
    planted: Planted,
) -> Result<(), Stop> {
    let (service, backlog, now_ms) = (queue.service, queue.head.backlog(), queue.time.unix_ms);
    if backlog.waiting + backlog.running >= new.backlog {
        let detail = format_args!("the backlog of {service} is full, with {} jobs", new.backlog);
        return Err(Code::QuotaExceeded.because(detail).into());
    }
    let (request, mut job) =
        (&new.request, Job::new(&new.request, new.attempts, new.key.clone(), now_ms));
    if new.delay_ms > 0 && !planted.has(Bug::JobBeforeDelay) {
        (job.lane, job.due_ms) = (Lane::Delayed, now_ms + new.delay_ms);
    }
    if queue.account.bytes + job.open_bytes() > quota_bytes {
        return Err(queue.account.over_quota(service, quota_bytes).into());
    }
    queue.head.done_max = done_max(quota_bytes);
    Ok(queue.add(rows, new.id, job, request)?)
}

pub(super) fn done_max(quota_bytes: u64) -> u64 {
    DONE_MAX.min(quota_bytes / DONE_QUOTA_PARTS / RECORD_BYTES)
}

fn find(rows: &impl Rows, queue: &Queue, id: JobId) -> Result<Job, Stop> {
    let detail = "there is no such job; one that has ended is forgotten after its key_retention";
    Ok(queue.job(rows, id)?.ok_or_else(|| Code::NotFound.because(detail))?)
}

fn conflict(job: &Job, rule: &str) -> Problem {
    Code::Conflict.because(format_args!("the job is {}, and {rule}", job.lane.state().as_str()))
}

pub(crate) fn read(
    rows: &impl Rows,
    data: (&ServiceId, Account),
    call: &JobCall,
) -> Result<JobReply, Stop> {
    let queue = Queue::open_or_begin(rows, data, Time { unix_ms: 0, group: GroupTime(0) })?;
    match call.op {
        JobOp::Get(id) => {
            Ok(JobReply::Job(find(rows, &queue, id)?.status(id), queue.request(rows, id)?))
        }
        JobOp::Recall(id) => {
            Ok(JobReply::Sent(queue.job(rows, id)?.and_then(|it| Some(it.key?.fingerprint))))
        }
        JobOp::List { state, from, limit } => list(rows, &queue, state, from, limit),
        _ => unreachable!("a write is sent as a command"),
    }
}

/// A page's cursor is the first job of the next.
fn list(
    rows: &impl Rows,
    queue: &Queue,
    state: Option<JobState>,
    from: Option<Cursor>,
    limit: usize,
) -> Result<JobReply, Stop> {
    let mut page = JobPage { backlog: queue.head.backlog(), ..JobPage::default() };
    let (first_lane, time, sequence) = from.map_or((0, 0, 0), |it| it.0);
    let lanes = Lane::ALL.into_iter().filter(|it| *it as u8 >= first_lane);
    for lane in lanes.filter(|lane| state.is_none_or(|state| lane.state() == state)) {
        let start =
            if lane as u8 == first_lane { Place { time, sequence } } else { Place::default() };
        let room = limit - page.items.len();
        for listed in queue.range(rows, lane, start..=u64::MAX.into(), room + 1)? {
            if page.items.len() == limit {
                page.next = Some(Cursor((lane as u8, listed.place.time, listed.place.sequence)));
                return Ok(JobReply::Page(page));
            }
            page.items.push(queue.listed_job(rows, listed.id)?.status(listed.id));
        }
    }
    Ok(JobReply::Page(page))
}
