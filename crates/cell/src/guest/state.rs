//! What one call's store holds: a WASI that grants nothing, and no cap but the memory limit.
//!
//! A module that runs directly uses only its own part, and making the others allocates nothing.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use rand::RngExt;
use torpor_model::logs::Stream;
use wasmtime::component::ResourceTable;
use wasmtime::{CallHook, Engine, Func, Result, Store, StoreContextMut};
use wasmtime_wasi::{WasiCtx, WasiCtxView, WasiView};
use wasmtime_wasi_http::{Error, WasiHttpCtx, WasiHttpCtxView, WasiHttpView};

use super::Machine;
use super::clocks::Clocks;
use super::console::Printer;
use super::host_link::HostLink;
use super::memory::Limiter;
use super::outgoing::Outgoing;
use super::sending::Sending;
use super::{direct, preemption};
use crate::engine::Start;
use crate::heap;

/// The host makes these up in one step, which nothing can interrupt.
pub(super) const RANDOM_BYTES_MAX: u64 = 1 << 20;

pub(crate) struct State {
    pub(super) link: Arc<HostLink>,
    pub(super) limiter: Limiter,
    pub(super) start: Option<Arc<dyn Start>>,
    pub(super) direct: direct::Wasi,
    /// Made when unchecked code is first [preempted](preemption).
    pub(super) giving_way: Option<Func>,
    // The rest is for whole components.
    pub(super) clocks: Clocks,
    pub(super) table: ResourceTable,
    /// Made when it is first needed.
    wasi: Option<Box<WasiCtx>>,
    http: WasiHttpCtx,
    pub(super) hooks: Outgoing,
}

impl State {
    pub(super) fn store(
        engine: &Engine,
        machine: Arc<dyn Machine>,
        limiter: Limiter,
        link: Arc<HostLink>,
    ) -> Store<State> {
        let clocks = Clocks::new(machine.clone(), Sending::idleness(&link).cloned());
        let state = State {
            direct: direct::Wasi::new(link.clone(), clocks.clone()),
            clocks,
            table: ResourceTable::new(),
            wasi: None,
            http: WasiHttpCtx::new(),
            hooks: Outgoing::new(link.clone()),
            link,
            limiter,
            start: None,
            giving_way: None,
        };
        let mut store = Store::new(engine, state);
        store.limiter_async(|state| &mut state.limiter);
        machine.arm(&mut store);
        store
    }

    pub(super) fn prepare_for_component(store: &mut Store<State>) {
        store.data_mut().table.set_max_capacity(usize::MAX);
        store.data_mut().http.set_field_size_limit(usize::MAX);
        store.call_hook(at_crossing);
        store.set_max_component_handles(usize::MAX);
        if let Some(tasks) = store.concurrent_resource_table() {
            tasks.set_max_capacity(usize::MAX);
        }
    }

    /// The guest's turn is ending in the middle of its code.
    pub(crate) fn preempt(&self) {
        self.link.answer.preempt();
    }

    /// For each return to the guest. A check after each turn would not do: code without loops can call
    /// the host many times in one.
    pub(super) fn check_memory(&self, engine: &Engine) -> Result<()> {
        self.limiter.0.check()?;
        if self.link.must_pause() {
            engine.increment_epoch();
            preemption::preempt_at_return();
        }
        Ok(())
    }
}

fn at_crossing(mut store: StoreContextMut<State>, crossing: CallHook) -> Result<()> {
    match crossing {
        CallHook::CallingHost => store.set_hostcall_fuel(store.data().limiter.0.copy_bytes_max()),
        CallHook::ReturningFromHost | CallHook::CallingWasm => {
            store.data().check_memory(store.engine())?;
        }
        CallHook::ReturningFromWasm => {}
    }
    Ok(())
}

/// No folder is opened, and standard input is closed.
fn wasi(clocks: Clocks, link: &Arc<HostLink>) -> WasiCtx {
    let mut builder = WasiCtx::builder();
    for (key, value) in link.settings() {
        builder.env(key, value);
    }
    let mut insecure = link.random();
    builder
        .stdout(Printer(link.clone(), Stream::Stdout))
        .stderr(Printer(link.clone(), Stream::Stderr))
        .allow_tcp(false)
        .allow_udp(false)
        .allow_ip_name_lookup(false)
        .wall_clock(clocks)
        .secure_random(link.random())
        .insecure_random_seed(insecure.random())
        .insecure_random(insecure)
        .max_random_size(RANDOM_BYTES_MAX)
        .build()
}

impl WasiView for State {
    fn ctx(&mut self) -> WasiCtxView<'_> {
        // It has the size of the settings, so it is left out of what the host holds for the guest.
        let make = || heap::weigh(|| wasi(self.clocks.clone(), &self.link).into()).0;
        WasiCtxView { ctx: self.wasi.get_or_insert_with(make), table: &mut self.table }
    }
}

impl WasiHttpView for State {
    fn http(&mut self) -> WasiHttpCtxView<'_> {
        WasiHttpCtxView { ctx: &mut self.http, table: &mut self.table, hooks: &mut self.hooks }
    }
}

pub(super) type Body = UnsyncBoxBody<Bytes, Error>;
