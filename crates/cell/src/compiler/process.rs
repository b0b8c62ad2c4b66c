//! A compiler process: it caps itself, then turns components into artifacts one at a time.

use std::time::Duration;

use rustix::process::{Resource, Rlimit};
use serde::{Deserialize, Serialize};
use torpor_model::{Code, Digest, Size};

use super::{Compiled, Source, Verdict, build, direct};
use crate::engine::{Executable, Profile};
use crate::guest::Linker;
use crate::wall;
use crate::wire::Wire;
use crate::{Role, artifact, ask_for_slices, child, engine, parts};

/// Far below the cell hosts, which get about nine tenths of a core that both want.
const NICENESS: i32 = 15;
/// Several uploads that are smaller than this fill the processes better than they would the threads.
const PARALLEL_BYTES_MIN: usize = 512 << 10;
/// Until then, a compiler keeps the memory of a small compile for the next.
const IDLE_AFTER: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(super) struct Settings {
    pub threads: usize,
    pub memory_bytes_max: u64,
}

/// Serves the node that started this process, until it hangs up. Call it from `main`.
pub fn compiler_main() -> anyhow::Result<()> {
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("the compiler {}", panic.to_string().escape_debug());
        std::process::abort();
    }));
    ask_for_slices(Role::Compiler);
    child::run(serve)
}

async fn serve(mut wire: Wire, settings: Settings) -> anyhow::Result<()> {
    // Threads inherit the priority, so it is lowered before they start.
    rustix::process::nice(NICENESS)?;
    let memory = Some(settings.memory_bytes_max);
    rustix::process::setrlimit(Resource::Data, Rlimit { current: memory, maximum: memory })?;
    wall::confine_files(None)?;
    rayon::ThreadPoolBuilder::new().num_threads(settings.threads).build_global()?;
    wall::confine_system_calls()?;
    wire.queue(&());
    loop {
        let (mut source, is_alone): (Source, bool) =
            match tokio::time::timeout(IDLE_AFTER, wire.next()).await {
                Ok(source) => source?,
                Err(_) => {
                    return_freed_memory();
                    wire.next().await?
                }
            };
        let is_large = source.bytes().len() >= PARALLEL_BYTES_MIN;
        wire.queue(&compile(&source, is_large || is_alone));
        if is_large {
            return_freed_memory();
        }
    }
}

/// Otherwise glibc keeps all that a compile took, which for a large one is hundreds of megabytes.
fn return_freed_memory() {
    // SAFETY: `malloc_trim` has no preconditions, and touches only memory that is free.
    unsafe { libc::malloc_trim(0) };
}

/// The pool of one cell makes Wasmtime apply the same checks as a host's pool will.
fn linker(profile: Profile, parallel: bool) -> wasmtime::Result<Linker> {
    let mut config = profile.config();
    config.parallel_compilation(parallel);
    Linker::new(&engine::pooled(config, 1, 0)?)
}

fn compile(source: &Source, parallel: bool) -> Verdict {
    let profile = match source {
        Source::Skeleton(bytes) if torpor_split::has_large_images(bytes) => Profile::Mapped,
        Source::Skeleton(bytes) | Source::Component(bytes) => Profile::for_component(bytes),
    };
    // Only the memory cap can be the cause, and the node reports that for a compiler that ends.
    let linker = linker(profile, parallel).expect("there is room for one cell");
    let whole = |built: build::Built| (Executable::Component(built.component), built.facts);
    let (name, (code, facts)) = match source {
        Source::Component(bytes) => match direct::compile(&linker, bytes) {
            Some(compiled) => (Digest::of(bytes), compiled),
            None => (Digest::of(bytes), whole(build::build(&linker, bytes)?)),
        },
        Source::Skeleton(bytes) => {
            (parts::engine_name(bytes), whole(build::build_engine(&linker, bytes)?))
        }
    };
    let mut code = code.serialize().map_err(build::invalid)?;
    profile.stamp(&mut code);
    if artifact::HEADER_BYTES + code.len() > artifact::BYTES_MAX {
        let limit = Size(artifact::BYTES_MAX as u64);
        let detail = format!("the component's native code is over the limit of {limit}");
        return Err(Code::InvalidComponent.because(detail));
    }
    Ok(Compiled { artifact: artifact::seal(&code, name).into(), facts })
}
