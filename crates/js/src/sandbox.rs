//! One instance of the engine at build time. `engine/src/build.rs` has the other side.

use std::sync::LazyLock;

use anyhow::{Context, anyhow};
use wasmtime::{
    Caller, Config, Engine, Instance, InstancePre, Linker, Memory, Module, OptLevel, Store,
    StoreLimits, StoreLimitsBuilder, WasmParams, WasmResults,
};

use crate::ENGINE;

/// The most that a service may start with.
const MEMORY_BYTES_MAX: usize = 1 << 30;
/// Code that is not optimised needs more than a call may use.
const STACK_BYTES: usize = 1 << 20;
const LOG_BYTES_MAX: usize = 64 << 10;

static LINKED: LazyLock<InstancePre<State>> = LazyLock::new(|| link().expect("it is valid"));

struct State {
    limits: StoreLimits,
    /// Only its end is kept, as that tells of a failure.
    log: Vec<u8>,
}

fn link() -> anyhow::Result<InstancePre<State>> {
    let engine =
        Engine::new(Config::new().cranelift_opt_level(OptLevel::None).max_wasm_stack(STACK_BYTES))?;
    let module = Module::from_binary(&engine, torpor_snapshot::main_module(&ENGINE)?)?;
    let mut linker = Linker::new(&engine);
    for import in module.imports() {
        let (interface, name) = (import.module(), import.name());
        match name {
            "get-stdout" | "get-stderr" => linker.func_wrap(interface, name, || 1u32)?,
            "[resource-drop]output-stream" => linker.func_wrap(interface, name, |_: u32| ())?,
            "[method]output-stream.blocking-write-and-flush" => {
                linker.func_wrap(interface, name, write)?
            }
            _ => continue,
        };
    }
    linker.define_unknown_imports_as_traps(&module)?;
    Ok(linker.instantiate_pre(&module)?)
}

fn write(mut caller: Caller<State>, _stream: u32, start: u32, length: u32, result: u32) {
    let memory = caller.get_export("memory").and_then(|it| it.into_memory()).expect("it has one");
    let (memory, State { log, .. }) = memory.data_and_store_mut(&mut caller);
    log.extend(&memory[start as usize..][..length as usize]);
    log.drain(..log.len().saturating_sub(LOG_BYTES_MAX));
    memory[result as usize] = 0;
}

pub struct Sandbox {
    store: Store<State>,
    instance: Instance,
    memory: Memory,
}

/// What the clocks show, which stand still, and the seed of `Math.random`.
#[derive(Clone, Copy, Default)]
pub struct Inputs {
    pub unix_ms: u64,
    pub elapsed_ms: u32,
    pub seed: u64,
}

pub struct Sealed {
    pub memory: Vec<u8>,
    pub log: String,
    /// The variables that were looked for, one on each line.
    pub reads: String,
}

impl Sandbox {
    pub fn start() -> anyhow::Result<Sandbox> {
        let limits = StoreLimitsBuilder::new().memory_size(MEMORY_BYTES_MAX).build();
        let mut store = Store::new(LINKED.module().engine(), State { limits, log: Vec::new() });
        store.limiter(|state| &mut state.limits);
        let instance = LINKED.instantiate(&mut store)?;
        let memory = instance.get_memory(&mut store, "memory").context("it has no memory")?;
        let mut sandbox = Sandbox { store, instance, memory };
        sandbox.call::<_, ()>("start", ())?;
        Ok(sandbox)
    }

    pub fn load(&mut self, source: &str) -> anyhow::Result<()> {
        self.give("load", source)
    }

    pub fn warm_up(&mut self, json: &str) -> anyhow::Result<()> {
        self.give("warm_up", json)
    }

    /// Tells whether the last ones were used.
    pub fn set_inputs(
        &mut self,
        Inputs { unix_ms, elapsed_ms, seed }: Inputs,
    ) -> anyhow::Result<bool> {
        Ok(self.call::<_, u32>("set_inputs", (unix_ms, elapsed_ms, seed))? != 0)
    }

    /// Starts a new log, which also tells where inputs are used, and what each warm-up is answered.
    pub fn trace(&mut self) -> anyhow::Result<()> {
        self.store.data_mut().log.clear();
        self.call("trace", ())
    }

    pub fn seal(mut self) -> anyhow::Result<Sealed> {
        let log = self.log();
        self.store.data_mut().log.clear();
        let stack_top: u32 = self.call("seal", ())?;
        let mut memory = self.memory.data(&self.store).to_vec();
        memory[..stack_top as usize].fill(0);
        Ok(Sealed { memory, log, reads: self.log() })
    }

    pub fn log(&self) -> String {
        String::from_utf8_lossy(&self.store.data().log).into()
    }

    fn give(&mut self, export: &str, text: &str) -> anyhow::Result<()> {
        let length = u32::try_from(text.len())?;
        let start: u32 = self.call("reserve", length)?;
        self.memory.write(&mut self.store, start as usize, text.as_bytes())?;
        match self.call(export, (start, length))? {
            0u32 => Err(anyhow!("{}", self.log().trim_end())),
            _ => Ok(()),
        }
    }

    fn call<P: WasmParams, R: WasmResults>(&mut self, export: &str, given: P) -> anyhow::Result<R> {
        let function = self.instance.get_typed_func(&mut self.store, export)?;
        let result = function.call(&mut self.store, given);
        result.map_err(|trap| anyhow!("{}The engine stopped: {}", self.log(), trap.root_cause()))
    }
}
