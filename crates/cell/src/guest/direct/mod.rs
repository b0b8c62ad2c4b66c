//! Runs a component's one core module with no component around it, on a WASI of our own.
//!
//! For each instance of a component, Wasmtime sets up a trampoline for every import and two more
//! modules, and its WASI has a context, tables, maps and channels. That is most of what a small call
//! costs. Where the compiler could peel the module out (`compiler/direct/`), a call has only a [`Wasi`].
//!
//! A guest must see no difference, which `tests/processes/differential.rs` checks. The limits, the
//! response's rules and all that goes to the node are shared with whole components.

mod abi;
mod body;
mod fields;
mod imports;
mod key_value;
mod outbound;
mod p2;
mod p3;
mod sockets;
mod system;
mod table;
mod types;

use std::pin::Pin;
use std::sync::Arc;

use rand::rngs::StdRng;
use torpor_model::Instant;
use torpor_model::call::Request;
use torpor_split::rewire;
use wasmtime::error::Context;
use wasmtime::{
    Extern, ExternType, FuncType, InstancePre, Module, ModuleExport, Result, Store, ValType, bail,
    ensure,
};

use self::abi::{Exports, Parcel};
pub(super) use self::body::Source;
pub(crate) use self::imports::find;
pub(super) use self::imports::linker;
pub(crate) use self::p3::names;
use self::table::Table;
use super::State;
use super::clocks::Clocks;
use super::collector::Collector;
use super::host_link::HostLink;
use crate::engine::Start;

/// A module that is ready to be instantiated any number of times.
pub(super) struct Linked {
    instance: InstancePre<State>,
    /// Its memory, its allocator and its handler.
    exports: [ModuleExport; 3],
    is_p3: bool,
}

impl Linked {
    pub fn new(instance: InstancePre<State>) -> Result<Linked> {
        let module = instance.module();
        let has = |name, parameters, results| {
            let [parameters, results] = [parameters, results].map(|it| vec![ValType::I32; it]);
            let expected = FuncType::new(module.engine(), parameters, results);
            let export = module.get_export(name);
            export.as_ref().and_then(ExternType::func).is_some_and(|it| it.matches(&expected))
        };
        let is_p3 = module.get_export_index(rewire::DRIVE).is_some();
        let handler = if is_p3 { rewire::DRIVE } else { rewire::HANDLE };
        ensure!(has(rewire::ALLOCATE, 4, 1), "the module cannot allocate");
        let export = |name| module.get_export_index(name).context("the module lacks an export");
        let exports = [export(rewire::MEMORY)?, export(rewire::ALLOCATE)?, export(handler)?];
        Ok(Linked { instance, exports, is_p3 })
    }

    pub fn module(&self) -> &Module {
        self.instance.module()
    }

    /// It ends well only with the answer given, and may still fail after that.
    pub async fn run(
        &self,
        store: &mut Store<State>,
        request: Request,
        collector: Collector,
    ) -> Result<()> {
        let instance = self.instance.instantiate_async(&mut *store).await?;
        let exports = self.exports.each_ref().map(|it| instance.get_module_export(&mut *store, it));
        let [
            Some(Extern::Memory(memory)),
            Some(Extern::Func(allocate)),
            Some(Extern::Func(handle)),
        ] = exports
        else {
            bail!("an export of the module is of the wrong kind")
        };
        let State { direct: wasi, start, .. } = store.data_mut();
        wasi.start = start.take();
        (wasi.exports, wasi.collector) = (Some(Exports { memory, allocate }), Some(collector));
        match self.is_p3 {
            true => p3::run(store, handle, request).await,
            false => p2::run(store, handle, request).await,
        }
    }
}

/// A value for the guest, and its address.
type Addressed = (u32, Box<dyn Parcel>);

/// What a call's imports work on. Making one allocates nothing.
pub(super) struct Wasi {
    link: Arc<HostLink>,
    clocks: Clocks,
    start: Option<Arc<dyn Start>>,
    exports: Option<Exports>,
    table: Table,
    /// Until the guest gives the head of its response.
    collector: Option<Collector>,
    /// Made when they are first needed.
    random: Option<Box<StdRng>>,
    insecure_seed: Option<(u64, u64)>,
    task: p3::Task,
    /// They are written when the import that is running returns.
    parcels: Vec<Addressed>,
    /// What the next wait is for. With no errand, any answer to a request ends it too.
    errand: Option<Pin<Box<dyn Future<Output = Addressed> + Send>>>,
    alarm: Option<Instant>,
    /// Whether the import that is running is being tried again.
    has_waited: bool,
}

impl Wasi {
    pub fn new(link: Arc<HostLink>, clocks: Clocks) -> Wasi {
        let (exports, table, collector, random, insecure_seed) = Default::default();
        let (task, parcels, errand, alarm, has_waited) = Default::default();
        Wasi {
            link,
            clocks,
            start: None,
            exports,
            table,
            collector,
            random,
            insecure_seed,
            task,
            parcels,
            errand,
            alarm,
            has_waited,
        }
    }

    /// Ends when an import that could not finish should be tried again, or sooner.
    async fn wait(&mut self) {
        match (self.errand.take(), self.alarm.take()) {
            (Some(errand), _) => self.parcels.push(errand.await),
            (None, Some(alarm)) if alarm <= self.link.now() => tokio::task::yield_now().await,
            (None, Some(alarm)) => tokio::select! {
                biased;
                () = self.link.answered.notified() => {}
                () = self.clocks.sleep_until(alarm) => {}
            },
            (None, None) => self.link.answered.notified().await,
        }
        self.has_waited = true;
    }

    fn set_alarm(&mut self, at: Instant) {
        self.alarm = Some(self.alarm.map_or(at, |alarm| alarm.min(at)));
    }

    /// Guests' executors wait for no time at all to let their requests make progress. Says whether the
    /// import must wait for that, which it need not if there are none.
    fn gives_way(&mut self) -> bool {
        let is_busy = || self.link.has_unanswered() || !self.link.sending.is_empty();
        let gives_way = !self.has_waited && is_busy();
        if gives_way {
            self.set_alarm(Instant(0));
        }
        gives_way
    }
}
