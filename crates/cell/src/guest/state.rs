//! What one call's store holds: a WASI context that grants nothing, and the caps on what the guest
//! can make the host allocate.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use rand::RngExt;
use torpor_model::limits::HEADER_BYTES_MAX;
use torpor_model::logs::Stream;
use wasmtime::component::ResourceTable;
use wasmtime::{Engine, Store};
use wasmtime_wasi::{WasiCtx, WasiCtxView, WasiView};
use wasmtime_wasi_http::{Error, WasiHttpCtx, WasiHttpCtxView, WasiHttpView};

use super::Machine;
use super::clocks::Clocks;
use super::console::Printer;
use super::direct::{Exports, p3};
use super::image::Filling;
use super::line::Line;
use super::memory::Limiter;
use super::outgoing::Outgoing;

/// Host resources (streams, fields, pollables) that a guest may hold at once.
const RESOURCES_MAX: usize = 256;
/// Handles of all kinds, and Wasmtime's records of tasks, futures and streams.
pub(super) const HANDLES_MAX: usize = 4096;
/// What one host call may copy out of the guest, or be asked to make up.
pub(super) const HOST_CALL_BYTES_MAX: usize = 1 << 20;
/// Wasmtime adds its own overhead to each field, so the exact limit is checked on the response.
const FIELDS_BYTES_MAX: usize = 2 * HEADER_BYTES_MAX;

pub(crate) struct State {
    pub(super) clocks: Clocks,
    pub(super) table: ResourceTable,
    wasi: WasiCtx,
    http: WasiHttpCtx,
    hooks: Outgoing,
    pub(super) line: Arc<Line>,
    pub(super) limiter: Limiter,
    pub(super) filling: Filling,
    /// Only a guest that runs directly has them.
    pub(super) exports: Option<Exports>,
    /// Only a 0.3 guest that runs directly has one.
    pub(super) task: Option<Box<p3::Task>>,
}

impl State {
    pub(super) fn store(
        engine: &Engine,
        machine: Arc<dyn Machine>,
        limiter: Limiter,
        line: Arc<Line>,
    ) -> Store<State> {
        let clocks = Clocks::new(machine.clone());
        let mut state = State {
            wasi: wasi(&*machine, clocks.clone(), &line),
            clocks,
            table: ResourceTable::new(),
            http: WasiHttpCtx::new(),
            hooks: Outgoing(line.clone()),
            line,
            limiter,
            filling: Filling::default(),
            exports: None,
            task: None,
        };
        state.table.set_max_capacity(RESOURCES_MAX);
        state.http.set_field_size_limit(FIELDS_BYTES_MAX);

        let mut store = Store::new(engine, state);
        store.limiter(|state| &mut state.limiter);
        store.set_hostcall_fuel(HOST_CALL_BYTES_MAX);
        store.set_max_component_handles(HANDLES_MAX);
        if let Some(tasks) = store.concurrent_resource_table() {
            tasks.set_max_capacity(HANDLES_MAX);
        }
        machine.arm(&mut store);
        store
    }
}

/// No folder is opened, and standard input is closed.
fn wasi(machine: &dyn Machine, clocks: Clocks, line: &Arc<Line>) -> WasiCtx {
    let mut builder = WasiCtx::builder();
    for (key, value) in line.settings() {
        builder.env(key, value);
    }
    let mut insecure = machine.random();
    builder
        .stdout(Printer(line.clone(), Stream::Stdout))
        .stderr(Printer(line.clone(), Stream::Stderr))
        .allow_tcp(false)
        .allow_udp(false)
        .allow_ip_name_lookup(false)
        .wall_clock(clocks)
        .secure_random(machine.random())
        .insecure_random_seed(insecure.random())
        .insecure_random(insecure)
        .max_random_size(HOST_CALL_BYTES_MAX as u64)
        .build()
}

impl WasiView for State {
    fn ctx(&mut self) -> WasiCtxView<'_> {
        WasiCtxView { ctx: &mut self.wasi, table: &mut self.table }
    }
}

impl WasiHttpView for State {
    fn http(&mut self) -> WasiHttpCtxView<'_> {
        WasiHttpCtxView { ctx: &mut self.http, table: &mut self.table, hooks: &mut self.hooks }
    }
}

pub(super) type Body = UnsyncBoxBody<Bytes, Error>;
