//! Holds a guest to its CPU limit, its memory limit and its time.
//!
//! The guest is a future that yields often. Every poll of it is charged, so start functions and
//! the host's work on its behalf count, while waiting and other guests' work do not.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, ready};
use std::time::Duration;

use torpor_model::{Code, Problem, Span};

use super::memory::Rest;
use super::sending::{Idleness, Sending};
use super::{HostLink, Machine, fault};
use crate::engine::{Footprint, StackCount};

pub(super) async fn run<T>(
    machine: &dyn Machine,
    link: &HostLink,
    (guest, is_narrow): (impl Future<Output = T>, bool),
    cpu_max: Span,
    time_up: impl Future<Output = Problem>,
) -> Result<T, Problem> {
    // Tokio's budget would make ready host calls look pending to the guest.
    let guest = pin!(tokio::task::unconstrained(guest));
    let mut guest = pin!(Idleness::follow(Sending::idleness(link), guest));
    let (holding, mut used) = (&link.holding, Duration::ZERO);
    let (mut footprint, mut rest) = (Footprint::default(), None::<Rest>);
    let stacks = StackCount::default();
    let metered = poll_fn(|context| {
        if let Some(resting) = &mut rest {
            ready!(resting.poll_end(context))?;
            rest = None;
        }
        if link.must_pause() {
            ready!(holding.poll_turn(context))?;
        }
        let mut progress = Poll::Pending;
        let mut step = || match stacks.during(|| guest.as_mut().poll(context)) {
            Poll::Pending if let Err(problem) = holding.check() => Poll::Ready(Err(problem)),
            progress => progress.map(Ok),
        };
        let cost =
            footprint.follow(|| machine.charge(&mut || progress = holding.counting(&mut step)));
        used += cost.saturating_sub(fault::take_loading_time());
        if progress.is_pending() && used >= cpu_max.0 {
            let cause = format!("the guest used up its CPU limit of {cpu_max}");
            return Poll::Ready(Err(Code::CpuExceeded.because(cause)));
        }
        if progress.is_pending() && holding.may_wait() {
            // For a turn in which to learn what becomes of its growth.
            context.waker().wake_by_ref();
        } else if progress.is_pending() && is_narrow {
            rest = Some(Rest::begin(holding, footprint));
        }
        progress
    });
    tokio::select! {
        biased;
        output = metered => output,
        // Second, so that a guest which never waits sets no timer.
        mut problem = time_up => {
            if holding.may_wait() {
                problem.detail += ", as it waited for memory on a full host";
            }
            Err(problem)
        }
    }
}
