//! What the reply to an attempt means for its job.

use std::time::Duration;

use torpor_model::call::job::{AttemptResult, is_worth_retrying};
use torpor_model::call::{Reply, Response, header};
use torpor_model::{Code, Executed, Outcome};
use torpor_state::jobs::Verdict;

/// `may_still_act` if the guest has left a write or a callee unanswered.
pub(super) fn verdict(reply: &Reply, may_still_act: bool) -> Verdict {
    let generation = reply.generation;
    match &reply.outcome {
        Outcome::Success(response @ Response { status, body, .. }) => {
            let detail = String::from_utf8_lossy(body).trim().into();
            let result = AttemptResult { status: *status, code: None, detail, generation };
            match status {
                ..400 => Verdict::Done(result),
                _ if is_worth_retrying(*status) => {
                    Verdict::Failed { result, after: retry_after(response), may_still_act }
                }
                _ => Verdict::Rejected { result, may_still_act },
            }
        }
        Outcome::Problem(problem) => {
            let result = AttemptResult::of_problem(problem, generation);
            match (problem.executed, problem.code) {
                (Executed::No, Code::TenantSuspended | Code::DeadlineExceeded) => Verdict::Refused,
                (Executed::No, code) if code.is_transient() => Verdict::Refused,
                (Executed::No, _) => Verdict::Blocked(result),
                _ => Verdict::Failed { result, after: None, may_still_act },
            }
        }
    }
}

/// Only as a number of seconds. A date would be by the guest's clock.
fn retry_after(response: &Response) -> Option<Duration> {
    let text = str::from_utf8(response.headers.get(header::RETRY_AFTER)?).ok()?;
    text.trim().parse().ok().map(Duration::from_secs)
}
