//! How an attempt has ended, and what that makes of its job. A schedule's firing is its tick's first attempt.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::Code;
use torpor_model::call::job::{AttemptResult, BACKOFF_MAX, DELAY_MAX, JobId};

use super::queue::{Job, Lane, Queue, Time};
use crate::map::Hash;
use crate::planted::{Bug, Planted};
use crate::timing::{LEASE, max_elapsed};

/// A job that cannot be started is tried again after this part of its age, within these bounds.
const BLOCKED_AGE_PARTS: u64 = 8;
const BLOCKED_MS_MIN: u64 = 1000;
const BLOCKED_MS_MAX: u64 = 300_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Done(AttemptResult),
    Failed {
        result: AttemptResult,
        /// The guest has asked for this pause.
        after: Option<Duration>,
        /// What it has sent may take effect for another lease.
        may_still_act: bool,
    },
    /// The guest says that no further attempt can help.
    Rejected {
        result: AttemptResult,
        may_still_act: bool,
    },
    /// No guest started, for a cause that any job of the service would meet.
    Refused,
    /// No guest started, for a cause that may be this job's alone. So it makes way for others.
    Blocked(AttemptResult),
}

/// Where a job goes.
pub(super) enum Next {
    /// It is done.
    End,
    /// It is ready again, before all others.
    First,
    /// With the time of its place there.
    Lane(Lane, u64),
}

impl Verdict {
    /// Of a claim that nobody renews.
    pub(crate) fn lost(detail: &str) -> Verdict {
        let result = AttemptResult::of_problem(&Code::LeaseLost.because(detail), None);
        Verdict::Failed { result, after: None, may_still_act: true }
    }

    /// The job has counted the attempt already. A pause counts from `start_ms`.
    pub(super) fn apply(
        self,
        (id, job): (JobId, &mut Job),
        queue: &Queue,
        start_ms: u64,
        planted: Planted,
    ) -> Next {
        let Time { unix_ms: now_ms, group } = queue.time;
        match self {
            Verdict::Done(result) => {
                job.last = Some(result);
                Next::End
            }
            Verdict::Refused if planted.has(Bug::RefusalCostsAttempt) => {
                let lane = if job.attempts < job.attempts_max { Lane::Ready } else { Lane::Dead };
                Next::Lane(lane, job.due_ms)
            }
            Verdict::Refused => {
                job.attempts -= 1;
                Next::First
            }
            Verdict::Blocked(result) => {
                let pause_ms = now_ms.saturating_sub(job.created_ms) / BLOCKED_AGE_PARTS;
                (job.attempts, job.last) = (job.attempts - 1, Some(result));
                job.due_ms = start_ms + pause_ms.clamp(BLOCKED_MS_MIN, BLOCKED_MS_MAX);
                Next::Lane(Lane::Delayed, job.due_ms)
            }
            Verdict::Failed { result, after, may_still_act } if job.attempts < job.attempts_max => {
                let backoff = queue.head.settings.unwrap_or_default().backoff.0;
                let pause = after.map_or_else(|| pause(id, job, backoff), |it| it.min(DELAY_MAX));
                let least_ms = if may_still_act { still_acts_ms() } else { 0 };
                job.due_ms = start_ms + least_ms.max(pause.as_millis() as u64);
                job.last = Some(result);
                Next::Lane(Lane::Delayed, job.due_ms)
            }
            Verdict::Failed { result, may_still_act, .. }
            | Verdict::Rejected { result, may_still_act } => {
                if may_still_act {
                    job.due_ms = start_ms + still_acts_ms();
                }
                (job.last, job.ended_ms) = (Some(result), Some(now_ms));
                Next::Lane(Lane::Dead, group.0)
            }
        }
    }
}

/// How long after its record an attempt may still act. No other starts meanwhile, not even by its owner's retry.
pub(super) fn still_acts_ms() -> u64 {
    max_elapsed(LEASE).as_millis() as u64
}

/// It doubles with each failure, and is up to half as long again, so that jobs which failed together part.
fn pause(id: JobId, job: &Job, backoff: Duration) -> Duration {
    const STEPS: u32 = 1024;
    let failures = job.attempts - job.attempts_before;
    let doubled =
        backoff.saturating_mul(2u32.saturating_pow(failures.saturating_sub(1))).min(BACKOFF_MAX.0);
    let seed = Hash(u64::from_be_bytes(*id.0.first_chunk().expect("it has 16")));
    doubled + doubled * (seed.mix(job.attempts.into()) as u32 % STEPS) / (2 * STEPS)
}
