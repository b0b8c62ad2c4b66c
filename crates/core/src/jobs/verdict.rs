//! What the reply to an attempt or a firing means for its job.

use std::time::Duration;

use torpor_model::call::job::{AttemptResult, is_success, is_worth_retrying};
use torpor_model::call::{Reply, Response, header};
use torpor_model::{Code, Executed, Outcome};
use torpor_state::jobs::Verdict;

/// Code with no handler for messages may answer every path with 200.
const ACKNOWLEDGED: u16 = 204;
const UNACKNOWLEDGED: &str =
    "a message is done only by a 204, as from the handler `queue`: has this code none?";
const REDIRECTED: &str = "the guest answered with a redirect, which no job follows";

/// `may_still_act` if the guest has left a write or a callee unanswered.
pub(crate) fn verdict(reply: &Reply, is_message: bool, may_still_act: bool) -> Verdict {
    let generation = reply.generation;
    match &reply.outcome {
        Outcome::Success(response @ Response { status, body, .. }) => {
            let result = |detail: &str| AttemptResult {
                status: *status,
                code: None,
                detail: detail.trim().into(),
                generation,
            };
            let rejected = |detail| Verdict::Rejected { result: result(detail), may_still_act };
            let body = String::from_utf8_lossy(body);
            match *status {
                it if is_success(it) && is_message && it != ACKNOWLEDGED => {
                    rejected(UNACKNOWLEDGED)
                }
                it if is_success(it) => Verdict::Done(result("")),
                it if is_worth_retrying(it) => Verdict::Failed {
                    result: result(&body),
                    after: retry_after(response),
                    may_still_act,
                },
                ..400 => rejected(REDIRECTED),
                _ => rejected(&body),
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
