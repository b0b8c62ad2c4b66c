//! One call on one fresh instance, under its limits.
//!
//! Cell hosts and the deterministic runner share all of this, and differ only in their [`Machine`].

mod archives;
mod cell;
mod clocks;
mod collector;
mod config;
mod console;
pub(crate) mod direct;
mod exchange;
mod fault;
mod host_link;
mod image;
mod inflow;
mod javascript;
mod key_value;
mod linker;
mod mask;
mod memory;
mod meter;
mod outgoing;
mod pause_limit;
pub(crate) mod preemption;
mod publishing;
mod sending;
mod sequel;
mod sockets;
mod state;
mod stores;
mod stream;
mod upload;
mod warnings;

use std::future::poll_fn;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use torpor_model::activation::{Activation, Ending};
use torpor_model::call::{Response, job};
use torpor_model::{Code, Digest, Instant, Problem};
use wasmtime::Store;
use wasmtime_wasi::I32Exit;
use wasmtime_wasi_http::FieldMapError;

use self::cell::Cell;
use self::collector::{Collector, GaveError};
use self::exchange::{Delivery, NO_RESPONSE};
pub(crate) use self::fault::{Missing, Work};
use self::host_link::{HostLink, OpenHostLink};
#[cfg(test)]
pub(crate) use self::image::link_globals;
pub use self::javascript::check_warnings_show;
pub(crate) use self::key_value::has_older_batch;
pub(crate) use self::linker::{Handler, Linker};
pub use self::mask::Mask;
use self::memory::Limiter;
pub(crate) use self::memory::{Budget, Holding};
use self::sending::Sending;
pub(crate) use self::state::State;
pub(crate) use self::stream::Stream;
pub use self::warnings::upload_warnings;
use crate::detail::plain;
use crate::host::HostCallRouter;

pub(crate) type Wait<'a> = Pin<Box<dyn Future<Output = ()> + Send + 'a>>;
pub(crate) type Reading<'a> = Pin<Box<dyn Future<Output = Vec<u8>> + Send + 'a>>;

/// The clocks, the randomness and the metering that a guest runs on.
pub(crate) trait Machine: Send + Sync {
    fn now(&self) -> Instant;

    fn unix_time(&self) -> Duration;

    fn sleep_until(&self, at: Instant) -> Wait<'_>;

    fn random(&self) -> StdRng;

    /// None where there is no node to ask, and every host call is denied.
    fn router(&self) -> Option<&HostCallRouter>;

    /// As much of `wanted` as there is. Where no record is stored, every archive is empty.
    fn read_archive(
        &self,
        _component: Digest,
        _archive: usize,
        _wanted: Range<usize>,
    ) -> Reading<'_> {
        Box::pin(async { Vec::new() })
    }

    /// Makes the store's guest yield at short intervals, whatever its code does.
    fn arm(&self, store: &mut Store<State>);

    /// Runs a guest up to its next yield, and says how much CPU time that took.
    fn charge(&self, step: &mut dyn FnMut()) -> Duration;

    /// Frees a store that may take long to free.
    fn free_large(&self, _store: Store<State>) {}
}

/// When this returns or is dropped, the guest has stopped and its cell is free. The caller then
/// releases its part of the budget.
///
/// `respond` gets the response of a guest that has not returned soon after it completed it, and the head
/// of a stream, with whether it is that.
pub(crate) async fn run(
    machine: Arc<dyn Machine>,
    budget: &Budget,
    handler: &Handler,
    mut activation: Activation,
    respond: impl Fn(Response, bool),
) -> Ending {
    let holding = match budget.admit(&activation, handler.initial, machine.now()) {
        Ok(holding) => Arc::new(holding),
        Err(problem) => return Ending::Failed(problem),
    };
    let link = HostLink::open(machine.clone(), &holding, &mut activation);
    let mut delivery = Delivery::new(&link.0, &activation, respond);
    let mut ending = run_instance(machine, link, handler, activation, &mut delivery).await;
    if let Ending::Answered(response) = &mut ending {
        poll_fn(|context| delivery.poll(response, context)).await;
    }
    ending
}

async fn run_instance(
    machine: Arc<dyn Machine>,
    link: OpenHostLink,
    handler: &Handler,
    activation: Activation,
    delivery: &mut Delivery<impl Fn(Response, bool)>,
) -> Ending {
    let Activation { lease, kind, limits, response_bytes_max, request, .. } = activation;
    let needs_whole_run = job::needs_whole_run(&kind, &request);
    let holding = &link.0.holding;
    // The host's count for the guest never had these bytes, so it must not see them freed.
    let _request_body = request.body.clone();
    let answer = &link.0.answer;
    let head_only = request.method == "HEAD";
    let collector = Collector {
        link: link.0.clone(),
        body_bytes_max: response_bytes_max,
        head_only,
        is_unread: kind.is_background(),
        outflow: delivery.outflow.clone(),
    };
    let limiter = Limiter(holding.clone());
    let store = State::store(handler.engine(), machine.clone(), limiter, link.0.clone());
    let now = machine.now();
    let mut cell = Cell::new(store, &*machine, now);
    let store = cell.store();
    if now >= lease.start_by.0 {
        return Ending::TooLate;
    }
    let guest = async {
        let run =
            async |store: &mut Store<State>| image::run(store, handler, request, collector).await;
        if let Err(error) = fault::supplying(store, handler, run).await
            && !(answer.is_given() && matches!(error.downcast_ref(), Some(I32Exit(0))))
        {
            return Err(failure(error, store.data()));
        }
        if !link.0.sending.is_empty() {
            Box::pin(Sending::linger(&link.0)).await;
        }
        Ok(())
    };
    let deadline = lease.host_deadline(now, &limits);
    let time_up = sequel::time_up(&*machine, answer, deadline, (now, limits.timeout));
    let mut metered =
        pin!(meter::run(&*machine, &link.0, (guest, handler.is_narrow()), limits.cpu, time_up));
    let (mut has_responded, mut complete) = (false, None);
    let turns = poll_fn(|context| {
        let progress = metered.as_mut().poll(context);
        if progress.is_pending() {
            link.0.send_lines();
            complete = answer.end_turn(holding.may_wait()).or(complete.take());
            delivery.end_turn(context);
            if let Some(response) = complete.take_if(|it| delivery.poll(it, context).is_ready()) {
                has_responded = true;
                (delivery.respond)(response, false);
            }
        }
        progress
    });
    let ended = turns.await.flatten();
    let ending = match answer.take().or(complete) {
        Some(response) => Ending::Answered(response),
        None if has_responded => Ending::AfterResponse,
        None => {
            let problem = ended.err().unwrap_or_else(|| Code::GuestTrapped.because(NO_RESPONSE));
            // The node tells of a deadline, as it is often the first to see it.
            if problem.code != Code::DeadlineExceeded {
                link.0.remark(&problem);
            }
            return Ending::Failed(problem);
        }
    };
    match ended {
        Ok(()) => link.0.remark_on_unanswered(),
        // Its node tells of that, and knows the status.
        Err(problem) if needs_whole_run && has_responded => return Ending::Failed(problem),
        Err(problem) => {
            link.0.remark(format_args!("stopped after its response: {problem}"));
            if needs_whole_run
                && matches!(&ending, Ending::Answered(it) if job::is_success(it.status))
            {
                return Ending::Failed(problem);
            }
        }
    }
    ending
}

fn failure(error: wasmtime::Error, state: &State) -> Problem {
    if let Some(problem) = error.downcast_ref::<Problem>() {
        return problem.clone();
    }
    if error.is::<FieldMapError>() {
        return collector::headers_too_large();
    }
    if let Some(GaveError { whole, .. }) = error.downcast_ref() {
        state.link.remark(format_args!("the guest's error was {whole}"));
    }
    // The detail goes to the client and the ledger, and an error may quote the guest.
    let cause = || plain(state.link.masked(&format!("{error:#}")));
    state.limiter.0.denial().unwrap_or_else(|| Code::GuestTrapped.because(cause()))
}
