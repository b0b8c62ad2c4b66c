//! One instance of an engine's main module, and the exports through which it is prepared.
//!
//! | Export | Does |
//! |---|---|
//! | `torpor_start()` | Sets the engine up. That must not depend on the app, so that services have its pages in common. |
//! | `torpor_reserve(length) -> address` | Makes room for the argument of another export |
//! | `torpor_load(address, length) -> bool` | Runs the top-level code. After a failure, what it has printed is the error. |
//! | `torpor_set_up(step) -> 0, 1 or 2`, optional | Does one step, from 0 on, of what a framework would do in each call. It has failed, is done, or there is no such step. |
//! | `torpor_rehearse(address, length) -> bool`, optional | As the next, but with all that a call runs before and after its request. Its memory is never kept. |
//! | `torpor_warm_up(address, length) -> bool` | Answers a [`WarmUp`], given as JSON, and fails in the same way |
//! | `torpor_settings_read()` | Prints each name that the app has looked for, on a line of its own, or `*` for all |
//! | `torpor_seal() -> address` | Readies the memory for calls. Gives the top of the stack, below which lie only leftovers. |
//! | `torpor_trace()`, optional | From then on, prints `torpor:place FILE:LINE` where a time or a random number is taken |
//!
//! The setup, a rehearsal and a warm-up are trials. One that fails with the last line `torpor:dropped REASON` is
//! [`Dropped`], and the run goes on. A rehearsal and its warm-up each print a line `torpor:answer TEXT`, which must agree.
//!
//! An engine keeps all its state in its memory, so each export may run on a fresh instance.

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use torpor_model::preparation::PrepareWhen;
use wasmtime::{InstancePre, Memory, Store, WasmParams, WasmResults};

use crate::WarmUp;
use crate::host::{Host, Inputs, Taken, World};
use crate::memory::PAGE_BYTES;

const TRACE: &str = "torpor_trace";
const SET_UP: &str = "torpor_set_up";
const REHEARSE: &str = "torpor_rehearse";
const ANSWER: &str = "torpor:answer ";
const DROPPED: &str = "torpor:dropped ";

/// Why a trial's memory must not be kept.
#[derive(Debug)]
pub(crate) struct Dropped(pub String);

impl Dropped {
    /// The outer error is any other.
    pub fn apart<T>(result: Result<T>) -> Result<Result<T, Dropped>> {
        result.map(Ok).or_else(|error| error.downcast().map(Err))
    }
}

impl fmt::Display for Dropped {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0)
    }
}

impl std::error::Error for Dropped {}

pub(crate) struct Instance {
    store: Store<Host>,
    instance: wasmtime::Instance,
    memory: Memory,
    /// Zero until it is sealed.
    stack_top: usize,
}

impl Instance {
    /// The module has an empty memory, and `contents` has whole pages.
    pub fn new(linked: &InstancePre<Host>, world: Arc<World>, contents: &[u8]) -> Result<Instance> {
        let mut store = Store::new(linked.module().engine(), Host::new(world));
        store.limiter(|host| host);
        let _unmetered = store.set_fuel(u64::MAX);
        let instance = linked.instantiate(&mut store)?;
        let memory = instance.get_memory(&mut store, "memory").context("it exports no memory")?;
        memory.grow(&mut store, (contents.len() / PAGE_BYTES) as u64)?;
        memory.write(&mut store, 0, contents)?;
        Ok(Instance { store, instance, memory, stack_top: 0 })
    }

    pub fn memory(&self) -> &[u8] {
        self.memory.data(&self.store)
    }

    /// Of the last step.
    pub fn log(&self) -> String {
        self.store.data().log().split_inclusive('\n').map(without_answer).collect()
    }

    /// Of the last step.
    pub fn answer(&self) -> Option<String> {
        Some(self.store.data().log().rsplit_once(ANSWER)?.1.lines().next()?.into())
    }

    /// By the last step.
    pub fn taken(&self) -> Taken {
        self.store.data().taken
    }

    pub fn is_metered(&self) -> bool {
        self.store.get_fuel().is_ok()
    }

    /// By the last step: about its number of instructions, and the same in every run.
    pub fn fuel_used(&self) -> u64 {
        u64::MAX - self.store.get_fuel().expect("it is metered")
    }

    pub fn start(&mut self) -> Result<()> {
        let archives = self.store.data().world.archives.clone();
        let without_settings = Arc::new(World { settings: Vec::new(), archives });
        let world = std::mem::replace(&mut self.store.data_mut().world, without_settings);
        self.step("torpor_start", Inputs::default(), ())
            .inspect(|()| self.store.data_mut().world = world)
    }

    pub fn load(&mut self, input: &[u8], inputs: Inputs) -> Result<()> {
        self.give("torpor_load", input, inputs)
    }

    pub fn has_setup(&mut self) -> bool {
        self.exports(SET_UP)
    }

    /// False if there is no such step.
    pub fn set_up(&mut self, step: u32, inputs: Inputs) -> Result<bool> {
        match self.step(SET_UP, inputs, step)? {
            0_u32 => Err(self.failure()),
            verdict => Ok(verdict == 1),
        }
    }

    pub fn can_rehearse(&mut self) -> bool {
        self.exports(REHEARSE)
    }

    pub fn rehearse(&mut self, request: &WarmUp, inputs: Inputs) -> Result<()> {
        self.give(REHEARSE, &serde_json::to_vec(request)?, inputs)
    }

    pub fn warm_up(&mut self, request: &WarmUp, inputs: Inputs) -> Result<()> {
        self.give("torpor_warm_up", &serde_json::to_vec(request)?, inputs)
    }

    /// None if the app has looked for no setting.
    pub fn settings_read(&mut self) -> Result<Option<PrepareWhen>> {
        self.step::<_, ()>("torpor_settings_read", Inputs::default(), ())?;
        Ok(match self.store.data().is_log_cut() {
            true => Some(PrepareWhen::AnyIsSet),
            false => PrepareWhen::after_reading(&self.log()),
        })
    }

    pub fn can_trace(&mut self) -> bool {
        self.exports(TRACE)
    }

    pub fn trace(&mut self) -> Result<()> {
        self.step(TRACE, Inputs::default(), ())
    }

    /// Afterwards only its memory is of use.
    pub fn seal(mut self) -> Result<Instance> {
        let stack_top: u32 = self.step("torpor_seal", Inputs::default(), ())?;
        let stack = self.memory.data_mut(&mut self.store).get_mut(..stack_top as usize);
        stack.context("its stack lies outside its memory")?.fill(0);
        Ok(Instance { stack_top: stack_top as usize, ..self })
    }

    /// Leaves these bytes where no code reads them, on a page that each call writes anyway.
    pub fn leave_on_stack(&mut self, bytes: &[u8]) -> Result<()> {
        let start = self.stack_top.saturating_sub(bytes.len());
        Ok(self.memory.write(&mut self.store, start, bytes)?)
    }

    /// The export gives the address of its result's address and length.
    pub fn ask(&mut self, export: &str, bytes: &[u8]) -> Result<Vec<u8>> {
        let place = self.pass(export, bytes, Inputs::default())?;
        let mut words = [[0; 4]; 2];
        self.memory.read(&self.store, place as usize, words.as_flattened_mut())?;
        let [start, length] = words.map(|it| u32::from_le_bytes(it) as usize);
        Ok(self
            .memory()
            .get(start..start + length)
            .context("its result lies outside its memory")?
            .into())
    }

    fn give(&mut self, export: &str, bytes: &[u8], inputs: Inputs) -> Result<()> {
        if self.pass(export, bytes, inputs)? == 0 { Err(self.failure()) } else { Ok(()) }
    }

    /// Of the last step.
    fn failure(&self) -> anyhow::Error {
        let log = self.log();
        match log.trim_end().lines().last().and_then(|it| it.split_once(DROPPED)) {
            Some((_, reason)) => Dropped(reason.into()).into(),
            None => anyhow!("{}", log.trim_end()),
        }
    }

    fn exports(&mut self, name: &str) -> bool {
        self.instance.get_func(&mut self.store, name).is_some()
    }

    fn pass(&mut self, export: &str, bytes: &[u8], inputs: Inputs) -> Result<u32> {
        let length = u32::try_from(bytes.len())?;
        let start: u32 = self.step("torpor_reserve", Inputs::default(), length)?;
        self.memory.write(&mut self.store, start as usize, bytes)?;
        self.step(export, inputs, (start, length))
    }

    fn step<P: WasmParams, R: WasmResults>(
        &mut self,
        export: &str,
        inputs: Inputs,
        given: P,
    ) -> Result<R> {
        self.store.data_mut().begin_step(inputs);
        let _unmetered = self.store.set_fuel(u64::MAX);
        let function = self.instance.get_typed_func(&mut self.store, export)?;
        let result = function.call(&mut self.store, given);
        result.map_err(|trap| anyhow!("{}The engine stopped: {}", self.log(), trap.root_cause()))
    }
}

/// What the app has printed last may lack its line's end.
fn without_answer(line: &str) -> &str {
    line.rsplit_once(ANSWER).map_or(line, |(before, _)| before)
}
