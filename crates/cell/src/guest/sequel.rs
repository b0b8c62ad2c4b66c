//! What a guest does after its response is complete.
//!
//! It can no longer change the call's outcome, so only the log tells of a trap or a limit. The call's
//! deadline no longer holds, and the service's own limits do.

use std::future::poll_fn;
use std::task::Poll;

use torpor_model::{Code, Instant, Problem, Span};

use super::Machine;
use super::exchange::Answer;

/// Ends when a guest's time is up. Poll it after each of the guest's turns, as only they give an answer.
pub(super) async fn time_up(
    machine: &dyn Machine,
    answer: &Answer,
    deadline: Instant,
    (start, timeout): (Instant, Span),
) -> Problem {
    tokio::select! {
        biased;
        () = poll_fn(|_| if answer.is_given() { Poll::Ready(()) } else { Poll::Pending }) => {
            machine.sleep_until(start + timeout.0).await;
            let cause = format!("the guest ran out of time, at its timeout of {timeout}");
            Code::DeadlineExceeded.because(cause)
        }
        () = machine.sleep_until(deadline) => {
            Code::DeadlineExceeded.because("the guest had not answered by the deadline")
        }
    }
}
