//! A schedule with attempts fires like any other. The entry that records a firing as failed makes a job of its tick.
//!
//! So a tick that succeeds costs no more than before, and one that is lost with its node is never without its job.

use torpor_model::call::job::{JobId, JobRequest};
use torpor_model::schedule::Firing;
use torpor_model::tenant::TenantState;
use torpor_model::{Digest, ServiceId};

use super::queue::{Job, Lane, Queue, Time};
use super::verdict::{Next, Verdict};
use super::{Outlook, Prospect};
use crate::data_account::Account;
use crate::planted::Planted;
use crate::rows::{DiskError, RowsMut};
use crate::schedules::Due;
use crate::{GroupTime, Standing, catalog};

/// No sender brings the quota here, so a tick becomes a job only while the service has fewer that have not ended.
const OPEN_MAX: u64 = 10_000;
const DONE_MIN: u64 = 100;

/// A tick for which another attempt could help.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailedTick {
    pub(crate) due: Due,
    pub(crate) ended_ms: u64,
    /// As the verdict finds them.
    pub(crate) attempts: u32,
    pub(crate) verdict: Verdict,
}

impl FailedTick {
    pub(crate) fn new(due: &Due, firing: &Firing, verdict: Verdict) -> FailedTick {
        let took_us = firing.timing.map_or(0, |it| it.overhead_us + it.run_us);
        FailedTick { due: due.clone(), ended_ms: due.due_ms + took_us / 1000, attempts: 1, verdict }
    }
}

/// `reached_ms` is the latest time that the shard's schedules have acted on.
pub(crate) fn retry(
    rows: &mut impl RowsMut,
    failed: Vec<FailedTick>,
    (reached_ms, group): (u64, GroupTime),
) -> Result<Option<Outlook>, DiskError> {
    let mut prospects = Vec::new();
    for tick in failed {
        let time = Time { unix_ms: reached_ms.max(tick.ended_ms), group };
        let service = tick.due.service.clone();
        prospects.extend(add(rows, tick, time)?.map(|it| (service, it)));
    }
    Ok((!prospects.is_empty()).then_some(Outlook { prospects, ..Outlook::default() }))
}

fn add(
    rows: &mut impl RowsMut,
    FailedTick { ref due, attempts, verdict, .. }: FailedTick,
    time: Time,
) -> Result<Option<Prospect>, DiskError> {
    let Due { service, cron, path, tick_ms, .. } = due;
    if Standing::load(rows, &service.tenant)?.state == TenantState::Deleting {
        return Ok(None);
    }
    let current = catalog::current(rows, service)?;
    let schedules = current.iter().flat_map(|it| &it.release).flat_map(|it| &it.stable.schedules);
    let mut schedules = schedules.filter(|it| it.attempts > 1);
    let Some(schedule) = schedules.find(|it| it.is_named(cron.as_bytes(), path)) else {
        return Ok(None);
    };
    let mut queue = Queue::open_or_begin(rows, (service, Account::load(rows, service)?), time)?;
    let (id, backlog) = (id_of(due), queue.head.backlog());
    if backlog.waiting + backlog.running + backlog.dead >= OPEN_MAX
        || queue.job(rows, id)?.is_some()
    {
        return Ok(None);
    }
    let request = JobRequest::of_tick(service, cron, path, *tick_ms);
    let mut job = Job { attempts, ..Job::new(&request, schedule.attempts, None, time.unix_ms) };
    let Next::Lane(Lane::Delayed, _) =
        verdict.apply((id, &mut job), &queue, time.unix_ms, Planted::default())
    else {
        return Ok(None);
    };
    queue.head.done_max = queue.head.done_max.max(DONE_MIN);
    queue.add(rows, id, Job { lane: Lane::Delayed, ..job }, &request)?;
    queue.close(rows).map(Some)
}

fn id_of(Due { service: ServiceId { tenant, service }, cron, path, tick_ms, .. }: &Due) -> JobId {
    let parts = [tenant.as_str(), service.as_str(), cron, path, &tick_ms.to_string()];
    JobId(*Digest::of_parts(&parts.map(str::as_bytes)).0.first_chunk().expect("it has 32"))
}
