//! Holds a guest to its CPU limit and its deadline.
//!
//! The guest is a future that yields often. Every poll of it is charged, so start functions and
//! the host's work on its behalf count, while waiting and other guests' work do not.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use torpor_model::{Code, Instant, Problem, Span};

use super::Machine;

pub(super) async fn run<T>(
    machine: &dyn Machine,
    guest: impl Future<Output = T>,
    cpu_max: Span,
    deadline: Instant,
) -> Result<T, Problem> {
    // Tokio's budget would make ready host calls look pending to the guest.
    let mut guest = pin!(tokio::task::unconstrained(guest));
    let mut used = Duration::ZERO;
    let metered = poll_fn(|context| {
        let mut progress = Poll::Pending;
        used += machine.charge(&mut || progress = guest.as_mut().poll(context));
        if progress.is_pending() && used >= cpu_max.0 {
            let cause = format!("the guest used up its CPU limit of {cpu_max}");
            return Poll::Ready(Err(Code::CpuExceeded.because(cause)));
        }
        progress.map(Ok)
    });
    tokio::select! {
        biased;
        output = metered => output,
        // Inside a block, so that a guest which never waits sets no timer.
        () = async { machine.sleep_until(deadline).await } => {
            Err(Code::DeadlineExceeded.because("the guest had not answered by the deadline"))
        }
    }
}
