//! Warms up a component that its own toolchain has made. Python's `torpor_runtime/warm_up.py` is the other side.
//!
//! Invariant: no import gives it anything of this machine. So whatever code asks for a time, a random
//! number or a secret, none can stay in its memory. To ask fails the warm-up, so that no stand-in stays either.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use wasmtime::component::types::ComponentItem;
use wasmtime::component::{
    Component, ComponentNamedList, Instance, InstancePre, Lift, Linker, Lower, ResourceType, Val,
};
use wasmtime::{Config, Engine, OptLevel, Store, StoreContextMut, StoreLimits, StoreLimitsBuilder};

use crate::probe::{READ_MEMORY, with_probe};
use crate::{WarmUp, with_memory};

/// `func()`. Toolchains set themselves up in their first call, which gets stand-ins.
const PREPARE: &str = "prepare-warm-up";
/// `func(requests: string, is-traced: bool) -> result<string, string>`. It takes JSON, and gives its log.
const WARM_UP: &str = "warm-up";
const ARCHIVES: &str = "torpor:component/archives@";
/// The most that a service may start with.
const MEMORY_BYTES_MAX: usize = 1 << 30;
/// Code that is not optimised needs more than a call may use.
const STACK_BYTES: usize = 16 << 20;
const RANDOM_BYTES_MAX: u64 = 1 << 20;

/// A compiled component. [`with_memory`] says which are fit for a snapshot.
pub struct Rehearsal<'a> {
    component: &'a [u8],
    linked: InstancePre<Host>,
    archives: Arc<[Vec<u8>]>,
}

struct Host {
    archives: Arc<[Vec<u8>]>,
    limits: StoreLimits,
    /// The first thing that the component has asked for, and must not.
    deed: Option<&'static str>,
}

struct Running(Store<Host>, Instance);

impl Rehearsal<'_> {
    pub fn new(component: &[u8]) -> Result<Rehearsal<'_>> {
        let mut config = Config::new();
        config
            .cranelift_opt_level(OptLevel::None)
            .max_wasm_stack(STACK_BYTES)
            .async_stack_size(2 * STACK_BYTES);
        let engine = Engine::new(config.wasm_component_model_async(true))?;
        let compiled = Component::from_binary(&engine, &with_probe(component)?)?;
        let lacking = "warm_up needs a `script`, or a component from Python's template";
        compiled.get_export_index(None, WARM_UP).context(lacking)?;
        let archives = torpor_split::archives(component).map(Vec::from).collect();
        Ok(Rehearsal {
            component,
            linked: linker(&compiled)?.instantiate_pre(&compiled)?,
            archives,
        })
    }

    /// The component as the requests leave it, and its log.
    pub fn warm_up(&self, requests: &[WarmUp]) -> Result<(Vec<u8>, String)> {
        let thread = std::thread::Builder::new().stack_size(2 * STACK_BYTES);
        std::thread::scope(|scope| {
            let running = thread.spawn_scoped(scope, || self.warm_up_here(requests))?;
            running.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    fn warm_up_here(&self, requests: &[WarmUp]) -> Result<(Vec<u8>, String)> {
        let (requests, mut running) = (serde_json::to_string(requests)?, self.start()?);
        let log = running.warm_up(&requests, false);
        if let Some(deed) = running.0.data().deed {
            // Tracing finds the line, but would leave marks in a snapshot.
            self.start()?.warm_up(&requests, true)?;
            bail!(refusal(deed));
        }
        let log = log?;
        let (memory,): (Vec<u8>,) = running.call(READ_MEMORY, ())?;
        Ok((with_memory(self.component, &memory)?, log))
    }

    fn start(&self) -> Result<Running> {
        let limits = StoreLimitsBuilder::new().memory_size(MEMORY_BYTES_MAX).build();
        let mut store = Store::new(
            self.linked.engine(),
            Host { archives: self.archives.clone(), limits, deed: None },
        );
        store.limiter(|host| &mut host.limits);
        store.set_hostcall_fuel(usize::MAX);
        let instance = self.linked.instantiate(&mut store)?;
        let mut running = Running(store, instance);
        running.call::<(), ()>(PREPARE, ())?;
        running.0.data_mut().deed = None;
        Ok(running)
    }
}

impl Running {
    fn warm_up(&mut self, requests: &str, is_traced: bool) -> Result<String> {
        let (log,): (Result<String, String>,) = self.call(WARM_UP, (requests, is_traced))?;
        log.map_err(|log| anyhow!("{}", log.trim_end()))
    }

    fn call<P, R>(&mut self, export: &str, given: P) -> Result<R>
    where
        P: ComponentNamedList + Lower,
        R: ComponentNamedList + Lift,
    {
        let Running(store, instance) = self;
        let result = instance.get_typed_func(&mut *store, export)?.call(store, given);
        result.map_err(|trap| anyhow!("{}", trap.root_cause()))
    }
}

fn linker(component: &Component) -> Result<Linker<Host>> {
    let engine = component.engine();
    let mut linker = Linker::<Host>::new(engine);
    for (interface, import) in component.component_type().imports(engine) {
        let ComponentItem::ComponentInstance(items) = import.ty else { continue };
        let mut instance = linker.instance(interface)?;
        for (name, item) in items.exports(engine) {
            let names = (interface.to_owned(), name.to_owned());
            match item.ty {
                ComponentItem::ComponentFunc(_) if interface.starts_with(ARCHIVES) => {
                    instance.func_wrap(name, |store: StoreContextMut<Host>, wanted| {
                        Ok((store.data().read(wanted),))
                    })?;
                }
                ComponentItem::Resource(_) => {
                    instance.resource(name, ResourceType::host::<()>(), |_, _| Ok(()))?;
                }
                ComponentItem::ComponentFunc(_) => {
                    instance.func_new(name, move |mut store, _, given, results| {
                        results.fill(store.data_mut().answer(&names.0, &names.1, given)?);
                        Ok(())
                    })?;
                }
                _ => {}
            }
        }
    }
    Ok(linker)
}

impl Host {
    fn read(&self, (archive, offset, length): (u32, u32, u32)) -> Vec<u8> {
        let rest = self.archives.get(archive as usize).and_then(|it| it.get(offset as usize..));
        rest.map_or(Vec::new(), |rest| rest[..rest.len().min(length as usize)].into())
    }

    /// It gives a stand-in where it has one, so that a trace gets as far as the next line.
    fn answer(&mut self, interface: &str, function: &str, given: &[Val]) -> wasmtime::Result<Val> {
        let deed = match (interface.split('/').next(), function) {
            // A call has no folder either. Its files are in its archives.
            (_, "get-directories") => return Ok(Val::List(Vec::new())),
            // How a trace asks. An import of our own would be missing in a cell.
            (_, "initial-cwd") => {
                return Ok(Val::Option(self.deed.map(|it| Val::String(it.into()).into())));
            }
            (_, "get-environment") => "read the environment",
            (Some("wasi:clocks"), _) => "read the clock",
            (Some("wasi:random"), _) => "take random numbers",
            _ => "call the host",
        };
        let first = *self.deed.get_or_insert(deed);
        Ok(match function {
            "get-environment" | "get-arguments" => Val::List(Vec::new()),
            "get-random-bytes" if let [Val::U64(count @ ..=RANDOM_BYTES_MAX)] = given => {
                Val::List(vec![Val::U8(0); *count as usize])
            }
            "now" if interface.contains("monotonic") => Val::U64(0),
            "now" => Val::Record(vec![
                ("seconds".into(), Val::U64(0)),
                ("nanoseconds".into(), Val::U32(0)),
            ]),
            _ => wasmtime::bail!("{}: it called {function} of {interface}", refusal(first)),
        })
    }
}

fn refusal(deed: &str) -> String {
    format!("only a real call can {deed}, and this code runs at build time")
}
