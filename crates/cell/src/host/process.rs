//! A cell host process: one loop, which reads its orders, gives its calls turns, and sends its reports.
//!
//! Tokio runs on the same thread, for timers, reads from the disk and Wasmtime's own tasks. The loop
//! enters it only to sleep, or once in a batch.

use std::ffi::OsString;
use std::future::poll_fn;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Barrier};
use std::task::Poll;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use torpor_model::host_call::FromGuest;

use super::bell::Bell;
use super::calls::Calls;
use super::reporter::Reporter;
use super::{BEAT_INTERVAL, HostCallRouter, Hosts, Missed, Order, Report};
use crate::wire::{Rings, Wire};
use crate::{Heap, Role, ask_for_slices, child, heap, now, sandbox};

/// Turns follow each other for this long before answers are sent and new calls are read.
const BATCH: Duration = Duration::from_micros(250);
/// How soon the loop looks again while guests wait for reports to leave.
const UNSENT_PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Settings {
    pub cells: u32,
    pub wide_cells: u32,
    /// Not a `PathBuf`, which serializes only if it is UTF-8.
    pub code_dir: OsString,
    pub cache_bytes_max: u64,
    pub cache_round: Duration,
    pub memory_bytes_max: u64,
    pub is_frugal: bool,
}

/// Serves the node that started this process, until it hangs up. Call it from `main`.
pub fn cell_host_main() -> anyhow::Result<()> {
    ask_for_slices(Role::CellHost);
    let (_, bytes) = heap::weigh(|| std::hint::black_box(Box::new(0_u8)));
    anyhow::ensure!(
        bytes > 0,
        "a cell host needs `Heap` as its allocator, to limit guests' memory"
    );
    Heap::enable_thread_cache();
    child::run(serve)
}

async fn serve(wire: Wire, settings: Settings) -> anyhow::Result<()> {
    if settings.is_frugal {
        Heap::keep_nothing_freed();
    } else {
        Heap::defer_purges();
        tokio::spawn(purge_now_and_then());
    }
    sandbox::confine_files(Some(settings.code_dir.as_ref()))?;
    let (rings, lifeline) = Rings::open(wire)?;
    let (router, from_guests) = HostCallRouter::new();
    let (bell, router) = (router.bell(), Arc::new(router));
    let calls = Calls::new(&settings, router.clone())?;
    start_blocking_threads().await?;
    sandbox::confine_system_calls(sandbox::Threads::Fixed)?;
    let (wire, beat_is_due) = (Reporter::new(rings), Arc::default());
    tokio::spawn(keep_time(Arc::clone(&beat_is_due), bell.clone()));
    let host = Host { wire, calls, router, from_guests, bell, beat_is_due };
    tokio::spawn(lifeline.hold());
    // Tokio's budget would make what is ready look pending, to the loop and to guests.
    Ok(tokio::task::unconstrained(host.run()).await?)
}

struct Host {
    wire: Reporter,
    calls: Calls,
    router: Arc<HostCallRouter>,
    from_guests: mpsc::Receiver<FromGuest>,
    bell: Arc<Bell>,
    beat_is_due: Arc<AtomicBool>,
}

/// What the loop does after a pass.
enum Next {
    GoOn,
    /// Some guests wait for reports to leave, and their calls must still be refused in time.
    Pause,
    Sleep,
}

impl Host {
    async fn run(mut self) -> io::Result<()> {
        let mut left_tokio = now();
        loop {
            match self.pass()? {
                Next::GoOn if now() - left_tokio < BATCH => continue,
                Next::GoOn => tokio::task::yield_now().await,
                Next::Pause => _ = tokio::time::timeout(UNSENT_PAUSE, self.sleep()).await,
                Next::Sleep => self.sleep().await,
            }
            left_tokio = now();
        }
    }

    fn pass(&mut self) -> io::Result<Next> {
        let Host { wire, calls, router, from_guests, bell, beat_is_due } = self;
        bell.clear();
        if beat_is_due.swap(false, Relaxed) {
            wire.queue(&mut Report::Beat);
            Missed::take().into_iter().for_each(|it| wire.queue(&mut Report::Missed(it)));
        }
        wire.rings.receive();
        while let Some(order) = wire.next_order()? {
            match order {
                Order::Run(activation) => calls.arrive(activation),
                Order::Refuse(id) => calls.refuse(id),
                Order::Forget(components) => calls.forget_code(&components),
                Order::Cancel(id) => calls.cancel(id),
                Order::Frame(end, frame, _) => router.streams.receive(end, frame),
                Order::Answer(id, result, _) => router.answer(id, *result),
            }
        }
        // What new credit lets leave does not wait for another guest's turn.
        if router.forward_all(from_guests, wire) {
            wire.rings.send_now();
        }
        let (may_run, held) = wire.may_run();
        let is_holding = !may_run || !held.is_empty();
        calls.hold(held);
        let has_turns_left = calls.give_turns(BATCH, may_run);
        // A response frees the host calls of its turn from the client's deadline, so it goes
        // before them. The node drops what a guest says once its call has finished.
        calls.responses().for_each(|mut report| wire.queue(&mut report));
        router.forward_all(from_guests, wire);
        calls.reports().for_each(|mut report| wire.queue(&mut report));
        let can_send_more = wire.rings.send_now();
        Ok(match (has_turns_left || can_send_more || wire.rings.has_orders(), is_holding) {
            (true, _) => Next::GoOn,
            (false, true) => Next::Pause,
            (false, false) => Next::Sleep,
        })
    }

    async fn sleep(&self) {
        self.calls.rest();
        let asleep = self.wire.rings.sleep(self.calls.have_ample_room());
        poll_fn(|context| match asleep.is_woken(context) || self.bell.has_rung(context) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
    }
}

/// The loop sends the beats, as it is the loop that they vouch for.
async fn keep_time(beat_is_due: Arc<AtomicBool>, bell: Arc<Bell>) {
    loop {
        beat_is_due.store(true, Relaxed);
        bell.ring();
        tokio::time::sleep(BEAT_INTERVAL).await;
    }
}

/// Tokio would start them on demand. Jobs that wait for each other make it start them all.
async fn start_blocking_threads() -> anyhow::Result<()> {
    let (all, mut jobs) = (Arc::new(Barrier::new(child::BLOCKING_THREADS)), JoinSet::new());
    for _ in 0..child::BLOCKING_THREADS {
        let all = all.clone();
        jobs.spawn_blocking(move || {
            all.wait();
            rustix::process::nice(Hosts::NICENESS)
        });
    }
    Ok(jobs.join_all().await.into_iter().try_for_each(|niceness| niceness.map(drop))?)
}

async fn purge_now_and_then() {
    loop {
        tokio::time::sleep(Heap::PURGE_INTERVAL).await;
        tokio::task::spawn_blocking(Heap::purge).await.expect("a panic ends the host");
    }
}
