//! What an engine may import while it is prepared: the settings, its archives, a log, clocks that stand still,
//! and random numbers from a seed. Any other import is a trap.
//!
//! Invariant: no import gives anything of this machine. So a run depends only on its [`Inputs`], and if other
//! inputs leave the same memory, nothing of them was kept.

use std::sync::Arc;

use torpor_model::Digest;
use wasmtime::error::Context;
use wasmtime::{Extern, Linker, Memory, Module, ResourceLimiter, Result, ensure};

use crate::memory::MEMORY_BYTES_MAX;

const LOG_BYTES_MAX: usize = 64 << 10;
const RANDOM_BYTES_MAX: u64 = 1 << 20;
/// As in a call.
const ARCHIVE_READ_BYTES_MAX: u32 = 256 << 10;
const TABLE_ELEMENTS_MAX: usize = 1 << 20;
const WRITE_BYTES_MAX: u64 = 4096;

type Caller<'a> = wasmtime::Caller<'a, Host>;

/// The same for all runs of one preparation.
pub(crate) struct World {
    pub settings: Vec<(String, String)>,
    pub archives: Arc<[Vec<u8>]>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Inputs {
    pub unix_ms: u64,
    pub elapsed_ms: u64,
    /// Of the insecure random numbers. They are as hard to guess as this is.
    pub seed: [u8; 32],
    /// Laid over each secure random byte. No image keeps one, so they need not be secret.
    pub secure_mask: u8,
}

/// Which inputs a step has asked for.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Taken {
    pub time: bool,
    pub insecure: bool,
    pub secure: bool,
}

pub(crate) struct Host {
    pub world: Arc<World>,
    pub taken: Taken,
    /// Only its end is kept, as that tells of a failure.
    log: Vec<u8>,
    is_log_cut: bool,
    inputs: Inputs,
    draws: u64,
}

impl Host {
    pub fn new(world: Arc<World>) -> Host {
        let (taken, log, is_log_cut, inputs, draws) = Default::default();
        Host { world, taken, log, is_log_cut, inputs, draws }
    }

    pub fn begin_step(&mut self, inputs: Inputs) {
        (self.inputs, self.draws, self.taken) = (inputs, 0, Taken::default());
        (self.log, self.is_log_cut) = Default::default();
    }

    /// Of this step. A line is there whole or not at all, so that a secret in it can still be found and hidden.
    pub fn log(&self) -> String {
        let log = String::from_utf8_lossy(&self.log);
        match self.is_log_cut {
            true => log.split_once('\n').unwrap_or_default().1.into(),
            false => log.into(),
        }
    }

    pub fn is_log_cut(&self) -> bool {
        self.is_log_cut
    }

    fn random_bytes(&mut self, count: u64, is_secure: bool) -> Result<Vec<u8>> {
        ensure!(count <= RANDOM_BYTES_MAX, "it wants over {RANDOM_BYTES_MAX} random bytes");
        *if is_secure { &mut self.taken.secure } else { &mut self.taken.insecure } = true;
        let (seed, mask) =
            if is_secure { ([0; 32], self.inputs.secure_mask) } else { (self.inputs.seed, 0) };
        let blocks = std::iter::repeat_with(|| {
            self.draws += 1;
            Digest::of_parts(&[&seed, &self.draws.to_le_bytes()]).0
        });
        Ok(blocks.flatten().take(count as usize).map(|byte| byte ^ mask).collect())
    }
}

impl ResourceLimiter for Host {
    fn memory_growing(&mut self, _: usize, wanted: usize, _: Option<usize>) -> Result<bool> {
        Ok(wanted <= MEMORY_BYTES_MAX)
    }

    /// What the system refuses is no fault of the app, so it ends the process as a failed allocation does.
    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> Result<()> {
        panic!("ran out of memory: {error:#}")
    }

    fn table_growing(&mut self, _: usize, wanted: usize, _: Option<usize>) -> Result<bool> {
        Ok(wanted <= TABLE_ELEMENTS_MAX)
    }
}

pub(crate) fn linker(module: &Module) -> Result<Linker<Host>> {
    let mut linker = Linker::new(module.engine());
    linker.allow_shadowing(true);
    for import in module.imports() {
        let (interface, name) = (import.module(), import.name());
        let ty = import.ty().func().context("it imports what is no function")?.clone();
        let refusal = format!("only a real call can use {name} of {interface}");
        linker.func_new(interface, name, ty, move |_, _, _| wasmtime::bail!("{refusal}"))?;
        link(&mut linker, interface, name)?;
    }
    Ok(linker)
}

/// By the canonical ABI, where a larger result goes to the address in the last argument.
fn link(linker: &mut Linker<Host>, module: &str, name: &str) -> Result<()> {
    macro_rules! define {
        ($function:expr) => {
            linker.func_wrap(module, name, $function).map(drop)
        };
    }
    let interface = module.split_once('@').map_or(module, |(interface, _)| interface);
    let is_secure = interface == "wasi:random/random";
    match (interface, name) {
        ("wasi:cli/environment", "get-environment") => define!(environment),
        (_, "get-arguments" | "get-directories") => {
            define!(|mut caller: Caller, result: u32| write(&mut caller, result, &[0; 8]))
        }
        (
            _,
            "initial-cwd" | "get-terminal-stdin" | "get-terminal-stdout" | "get-terminal-stderr",
        ) => {
            define!(|mut caller: Caller, result: u32| write(&mut caller, result, &[0]))
        }
        ("torpor:component/archives", "read") => define!(read_archive),
        ("wasi:clocks/wall-clock", "now") => define!(|mut caller: Caller, result: u32| {
            caller.data_mut().taken.time = true;
            let unix_ms = caller.data().inputs.unix_ms;
            write_words(&mut caller, result, [unix_ms / 1000, unix_ms % 1000 * 1_000_000])
        }),
        ("wasi:clocks/wall-clock", "resolution") => {
            define!(|mut caller: Caller, result: u32| write_words(&mut caller, result, [0, 1000]))
        }
        ("wasi:clocks/monotonic-clock", "now") => define!(|mut caller: Caller| {
            caller.data_mut().taken.time = true;
            caller.data().inputs.elapsed_ms * 1_000_000
        }),
        ("wasi:clocks/monotonic-clock", "resolution") => define!(|| 1000_u64),
        (_, "get-random-bytes" | "get-insecure-random-bytes") => {
            define!(move |mut caller: Caller, count: u64, result: u32| {
                let bytes = caller.data_mut().random_bytes(count, is_secure)?;
                give_bytes(&mut caller, result, &bytes)
            })
        }
        (_, "get-random-u64" | "get-insecure-random-u64") => define!(move |mut caller: Caller| {
            let bytes = caller.data_mut().random_bytes(8, is_secure)?;
            Ok(u64::from_le_bytes(bytes.try_into().expect("there are eight")))
        }),
        (_, "insecure-seed") => define!(|mut caller: Caller, result: u32| {
            let bytes = caller.data_mut().random_bytes(16, false)?;
            write(&mut caller, result, &bytes)
        }),
        (_, "get-stdout" | "get-stderr") => define!(|| 1_u32),
        (_, "[resource-drop]output-stream") => define!(|_stream: u32| ()),
        (_, "[method]output-stream.write" | "[method]output-stream.blocking-write-and-flush") => {
            define!(log)
        }
        (_, "[method]output-stream.flush" | "[method]output-stream.blocking-flush") => {
            define!(|mut caller: Caller, _stream: u32, result: u32| write(
                &mut caller,
                result,
                &[0]
            ))
        }
        (_, "[method]output-stream.check-write") => {
            define!(|mut caller: Caller, _stream: u32, result: u32| {
                write_words(&mut caller, result, [0, WRITE_BYTES_MAX])
            })
        }
        _ => Ok(()),
    }
}

fn environment(mut caller: Caller, result: u32) -> Result<()> {
    const TEXT_BYTES: usize = 8;
    let world = caller.data().world.clone();
    let list = allocate(&mut caller, 4, 2 * TEXT_BYTES * world.settings.len())?;
    let texts = world.settings.iter().flat_map(|(name, value)| [name, value]);
    for (offset, text) in (0..).step_by(TEXT_BYTES).zip(texts) {
        give_bytes(&mut caller, list.wrapping_add(offset), text.as_bytes())?;
    }
    write_list(&mut caller, result, list, world.settings.len())
}

fn read_archive(
    mut caller: Caller,
    archive: u32,
    offset: u32,
    length: u32,
    result: u32,
) -> Result<()> {
    let world = caller.data().world.clone();
    let rest = world.archives.get(archive as usize).and_then(|it| it.get(offset as usize..));
    let rest = rest.unwrap_or_default();
    let length = rest.len().min(length.min(ARCHIVE_READ_BYTES_MAX) as usize);
    give_bytes(&mut caller, result, &rest[..length])
}

fn log(mut caller: Caller, _stream: u32, start: u32, length: u32, result: u32) -> Result<()> {
    let (memory, host) = memory(&mut caller)?.data_and_store_mut(&mut caller);
    let written = memory.get(start as usize..start as usize + length as usize);
    host.log.extend(written.context("it writes from outside its memory")?);
    let excess = host.log.len().saturating_sub(LOG_BYTES_MAX);
    host.log.drain(..excess);
    host.is_log_cut |= excess > 0;
    write(&mut caller, result, &[0])
}

fn memory(caller: &mut Caller) -> Result<Memory> {
    caller.get_export("memory").and_then(Extern::into_memory).context("it exports no memory")
}

fn write(caller: &mut Caller, address: u32, bytes: &[u8]) -> Result<()> {
    Ok(memory(caller)?.write(caller, address as usize, bytes)?)
}

fn write_words(caller: &mut Caller, address: u32, words: [u64; 2]) -> Result<()> {
    write(caller, address, words.map(u64::to_le_bytes).as_flattened())
}

fn write_list(caller: &mut Caller, address: u32, start: u32, length: usize) -> Result<()> {
    write(caller, address, [start, length as u32].map(u32::to_le_bytes).as_flattened())
}

fn give_bytes(caller: &mut Caller, result: u32, bytes: &[u8]) -> Result<()> {
    let start = allocate(caller, 1, bytes.len())?;
    write(caller, start, bytes)?;
    write_list(caller, result, start, bytes.len())
}

fn allocate(caller: &mut Caller, align: u32, bytes: usize) -> Result<u32> {
    let function = caller.get_export("cabi_realloc").and_then(Extern::into_func);
    let function = function.context("it exports no cabi_realloc")?.typed(&*caller)?;
    function.call(caller, (0_u32, 0_u32, align, bytes as u32))
}
