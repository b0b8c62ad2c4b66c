//! Holds a guest to its CPU limit and its deadline, and shares the thread between guests.
//!
//! The guest is a future that yields often. Every poll of it is charged, so start functions and
//! the host's work on its behalf count, while waiting and other guests' work do not.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use torpor_model::{Code, Instant, Problem, Span};

use super::Machine;

/// A guest gives way to the others each time it has used this much CPU.
const SLICE: Duration = Duration::from_micros(500);

pub(super) async fn run<T>(
    machine: &dyn Machine,
    guest: impl Future<Output = T>,
    cpu_max: Span,
    deadline: Instant,
) -> Result<T, Problem> {
    tokio::select! {
        biased;
        output = share_cpu(machine, guest, cpu_max) => output,
        // Inside a block, so that a guest which never waits sets no timer.
        () = async { machine.sleep_until(deadline).await } => {
            Err(Code::DeadlineExceeded.because("the guest had not answered by the deadline"))
        }
    }
}

async fn share_cpu<T>(
    machine: &dyn Machine,
    guest: impl Future<Output = T>,
    cpu_max: Span,
) -> Result<T, Problem> {
    // Tokio's budget would make ready host calls look pending to the guest.
    let mut guest = pin!(tokio::task::unconstrained(guest));
    let mut used = Duration::ZERO;
    while used < cpu_max.0 {
        let slice_end = cpu_max.0.min(used + SLICE);
        let slice = poll_fn(|context| {
            let mut progress = Poll::Pending;
            used += machine.charge(&mut || progress = guest.as_mut().poll(context));
            match progress {
                Poll::Pending if used >= slice_end => Poll::Ready(None),
                progress => progress.map(Some),
            }
        });
        match slice.await {
            Some(output) => return Ok(output),
            None if used < cpu_max.0 => machine.give_way(used).await,
            None => {}
        }
    }
    Err(Code::CpuExceeded.because(format!("the guest used up its CPU limit of {cpu_max}")))
}
