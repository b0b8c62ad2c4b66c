//! `wasi:clocks` on a [`Machine`]. Wasmtime's own sleeps use Tokio's clock, which cannot be virtual.
//!
//! The monotonic clock starts at zero with the call, so it says nothing about the node.

use std::sync::Arc;
use std::time::Duration;

use torpor_model::Instant;
use wasmtime::Result;
use wasmtime::component::{Accessor, HasData, Linker, Resource};
use wasmtime_wasi::HostWallClock;
use wasmtime_wasi::p2::bindings::clocks::monotonic_clock as p2;
use wasmtime_wasi::p2::{DynPollable, Pollable, subscribe};
use wasmtime_wasi::p3::bindings::clocks::monotonic_clock as p3;

use super::sending::Idleness;
use super::{Machine, State};

pub(super) const RESOLUTION_NS: u64 = 1;

/// Replaces the monotonic clocks that `linker` already has.
pub(super) fn link(linker: &mut Linker<State>) -> Result<()> {
    linker.allow_shadowing(true);
    p2::add_to_linker::<State, HasState>(linker, |state| state)?;
    if linker.engine().get_concurrency_support() {
        p3::add_to_linker::<State, HasState>(linker, |state| state)?;
    }
    Ok(())
}

struct HasState;

impl HasData for HasState {
    type Data<'a> = &'a mut State;
}

#[derive(Clone)]
pub(super) struct Clocks {
    machine: Arc<dyn Machine>,
    origin: Instant,
    idleness: Option<Arc<Idleness>>,
}

impl Clocks {
    pub fn new(machine: Arc<dyn Machine>, idleness: Option<Arc<Idleness>>) -> Clocks {
        Clocks { origin: machine.now(), machine, idleness }
    }

    pub fn now_ns(&self) -> u64 {
        self.machine.now().0 - self.origin.0
    }

    pub fn unix_time(&self) -> Duration {
        self.machine.unix_time()
    }

    pub fn at(&self, mark_ns: u64) -> Instant {
        self.origin + Duration::from_nanos(mark_ns)
    }

    pub fn after(&self, duration_ns: u64) -> Instant {
        self.at(self.now_ns().saturating_add(duration_ns))
    }

    pub async fn sleep_until(&self, at: Instant) {
        let _sleeping = self.idleness.as_deref().map(Idleness::sleep);
        self.machine.sleep_until(at).await
    }

    fn timer(&self, at: Instant) -> Timer {
        Timer { clocks: self.clone(), at, must_yield: at <= self.machine.now() }
    }

    fn timer_at(&self, mark_ns: u64) -> Timer {
        self.timer(self.at(mark_ns))
    }

    fn timer_after(&self, duration_ns: u64) -> Timer {
        self.timer(self.after(duration_ns))
    }
}

impl HostWallClock for Clocks {
    fn resolution(&self) -> Duration {
        Duration::from_nanos(RESOLUTION_NS)
    }

    fn now(&self) -> Duration {
        self.machine.unix_time()
    }
}

struct Timer {
    clocks: Clocks,
    at: Instant,
    /// Guests' executors wait for no time at all to let the host make progress.
    must_yield: bool,
}

#[async_trait::async_trait]
impl Pollable for Timer {
    async fn ready(&mut self) {
        if std::mem::take(&mut self.must_yield) {
            tokio::task::yield_now().await;
        }
        self.clocks.sleep_until(self.at).await;
    }
}

impl State {
    fn pollable(&mut self, timer: Timer) -> Result<Resource<DynPollable>> {
        let timer = self.table.push(timer)?;
        subscribe(&mut self.table, timer)
    }
}

impl p2::Host for State {
    fn now(&mut self) -> Result<u64> {
        Ok(self.clocks.now_ns())
    }

    fn resolution(&mut self) -> Result<u64> {
        Ok(RESOLUTION_NS)
    }

    fn subscribe_instant(&mut self, mark_ns: u64) -> Result<Resource<DynPollable>> {
        self.pollable(self.clocks.timer_at(mark_ns))
    }

    fn subscribe_duration(&mut self, duration_ns: u64) -> Result<Resource<DynPollable>> {
        self.pollable(self.clocks.timer_after(duration_ns))
    }
}

impl p3::Host for State {
    fn now(&mut self) -> Result<u64> {
        Ok(self.clocks.now_ns())
    }

    fn get_resolution(&mut self) -> Result<u64> {
        Ok(RESOLUTION_NS)
    }
}

impl<T> p3::HostWithStore<T> for HasState {
    async fn wait_until(store: &Accessor<T, Self>, mark_ns: u64) -> Result<()> {
        store.with(|mut state| state.get().clocks.timer_at(mark_ns)).ready().await;
        Ok(())
    }

    async fn wait_for(store: &Accessor<T, Self>, duration_ns: u64) -> Result<()> {
        store.with(|mut state| state.get().clocks.timer_after(duration_ns)).ready().await;
        Ok(())
    }
}
