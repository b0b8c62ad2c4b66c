//! A compiler process: it caps itself, and turns one component into an artifact.

use std::sync::Arc;

use rustix::process::{Resource, Rlimit};
use torpor_model::{Code, Digest, Size};
use torpor_split::peel;

use super::{Allowance, Compiled, Compiler, Source, Verdict, build, direct, preparation, trial};
use crate::engine::{Executable, Profile};
use crate::guest::Linker;
use crate::sandbox;
use crate::wire::Wire;
use crate::{Role, artifact, ask_for_slices, child, engine, parts};

/// The kernel counts the tables and stacks of the pool of one cell, though nothing touches them.
const UNTOUCHED_BYTES: usize = 28 << 20;

/// Serves the node that started this process, until it hangs up. Call it from `main`.
pub fn compiler_main() -> anyhow::Result<()> {
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("the compiler {}", panic.to_string().escape_debug());
        std::process::abort();
    }));
    ask_for_slices(Role::Compiler);
    child::run(serve)
}

async fn serve(mut wire: Wire, (): ()) -> anyhow::Result<()> {
    // Threads inherit the priority, so it is lowered before they start.
    rustix::process::nice(Compiler::NICENESS)?;
    // When the machine runs out of memory, the kernel should take a compile, which can start again.
    let _not_everywhere = std::fs::write("/proc/self/oom_score_adj", "1000");
    // It is looked up once, in ways that the sandbox forbids.
    rustix::param::page_size();
    sandbox::confine_files(None)?;
    sandbox::confine_system_calls(sandbox::Threads::MayStart)?;
    wire.queue(&());
    let Allowance { memory_bytes, threads } = wire.next().await?;
    let inherited = rustix::process::getrlimit(Resource::Data).current.unwrap_or(u64::MAX);
    let memory = Some(inherited.min((memory_bytes + UNTOUCHED_BYTES) as u64));
    rustix::process::setrlimit(Resource::Data, Rlimit { current: memory, maximum: memory })?;
    let source = wire.next().await?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).use_current_thread();
    pool.build_global().expect("there is memory for the threads");
    wire.queue(&compile(&source, threads > 1).await);
    Ok(wire.next().await?)
}

/// The pool of one cell makes Wasmtime apply the same checks as a host's pool will.
fn linker(profile: Profile, parallel: bool) -> wasmtime::Result<Linker> {
    let mut config = profile.config();
    config.parallel_compilation(parallel);
    Linker::new(&engine::pooled(config, 1, 0)?)
}

/// It has no pool, so it only compiles what another linker has checked.
fn plain_linker(profile: Profile, parallel: bool) -> Linker {
    let engine = wasmtime::Engine::new(profile.config().parallel_compilation(parallel));
    engine.and_then(|engine| Linker::new(&engine)).expect("there is room for a linker")
}

async fn compile(source: &Source, parallel: bool) -> Verdict {
    let profile = match source {
        Source::Skeleton(bytes) => Profile::for_engine(bytes),
        Source::Component(bytes) => Profile::for_component(bytes),
        Source::Preparer(module) => return preparation::compile_preparer(module),
        Source::Preparation(preparation) => return preparation.run(),
    };
    let (bytes, is_engine) = (source.bytes(), matches!(source, Source::Skeleton(_)));
    let may_lack_stacks = || {
        let engine = wasmtime::Engine::new(&profile.config());
        engine.is_ok_and(|it| build::may_lack_stacks(&it, source.bytes()))
    };
    let profile =
        if profile == Profile::Mapped && may_lack_stacks() { Profile::Copied } else { profile };
    // Only the memory cap can be the cause, and the node reports that for a compiler that ends.
    let linker = linker(profile, parallel).expect("there is room for one cell");
    let name = if is_engine { parts::engine_name(bytes) } else { Digest::of(bytes) };
    let of_module = match (source, profile) {
        (Source::Skeleton(_), _) => Profile::for_module_of_engine(bytes),
        // A module needs none of Wasmtime's concurrency.
        (_, Profile::Copied) => Profile::Plain,
        _ => profile,
    };
    let plain = (of_module != profile).then(|| plain_linker(of_module, parallel));
    let for_module = plain.as_ref().unwrap_or(&linker);
    let whole = |built: build::Built| {
        (Executable::Component(built.component), built.handler, built.facts, profile)
    };
    let module = direct::compile(&linker, for_module, bytes)
        .or_else(|| is_engine.then(|| direct::compile_engine(&linker, for_module, bytes))?);
    let (loaded, handler, facts, profile) = match (module, is_engine) {
        (Some((module, facts)), _) => {
            let handler = for_module.link_module(&module).map_err(build::invalid)?;
            (Executable::Module(module), handler, facts, of_module)
        }
        (None, _) => {
            let build = if is_engine { build::build_engine } else { build::build };
            // Its instructions may take a minute to compile, and have no bearing on its imports.
            let hollow = peel::hollow(bytes, |_| true).and_then(|it| build(&linker, &it).err());
            if let Some(problem) = hollow.filter(|it| it.detail.starts_with(Linker::LACKS_IMPORT)) {
                return Err(problem);
            }
            whole(build(&linker, bytes)?)
        }
    };
    let mut code = loaded.serialize().map_err(build::invalid)?;
    profile.stamp(&mut code);
    if artifact::HEADER_BYTES + code.len() > artifact::BYTES_MAX {
        let limit = Size(artifact::BYTES_MAX as u64);
        let detail = format!("the component's native code is over the limit of {limit}");
        return Err(Code::InvalidComponent.because(detail));
    }
    let code = Arc::new(code);
    let cold = match is_engine {
        false => trial::cold_functions(loaded, handler, code.clone(), facts.memory_bytes_min).await,
        true => None,
    };
    Ok(Compiled {
        artifact: artifact::seal(&code, name).into(),
        cold: cold.unwrap_or_default(),
        facts,
        warnings: Vec::new(),
    })
}
