//! How a firing was recorded up to store format 7, with no verdict.
//!
//! Its tick became a job by its status alone, after the usual pause, and only while its tenant was active.

use serde::{Deserialize, Serialize};
use torpor_model::call::job::{AttemptResult, is_worth_retrying};
use torpor_model::schedule::Firing;
use torpor_model::tenant::TenantState;
use torpor_model::{Executed, ServiceId};

use crate::Standing;
use crate::jobs::{FailedTick, Verdict};
use crate::rows::{DiskError, Rows};
use crate::schedules::{Due, Ended, Place};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedWithoutVerdict {
    pub service: ServiceId,
    pub place: Place,
    pub firing: Option<Firing>,
}

impl From<EndedWithoutVerdict> for Ended {
    fn from(EndedWithoutVerdict { service, place, firing }: EndedWithoutVerdict) -> Ended {
        Ended { service, place, firing, verdict: None, recorded_ms: None }
    }
}

pub(crate) fn failure(
    rows: &impl Rows,
    due: &Due,
    firing: &Firing,
) -> Result<Option<FailedTick>, DiskError> {
    let Firing { status, ref problem, generation, .. } = *firing;
    if problem.is_none() && !is_worth_retrying(status)
        || Standing::load(rows, &due.service.tenant)?.state != TenantState::Active
    {
        return Ok(None);
    }
    let result = match problem {
        Some(problem) => AttemptResult::of_problem(problem, generation),
        None => AttemptResult { status, code: None, detail: String::new(), generation },
    };
    let attempts = u32::from(problem.as_ref().is_none_or(|it| it.executed != Executed::No));
    let verdict = Verdict::Failed { result, after: None, may_still_act: false };
    Ok(Some(FailedTick { attempts, ..FailedTick::new(due, firing, verdict) }))
}
