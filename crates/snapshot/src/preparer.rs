//! An engine's native code for preparing, and the two things that it is used for: a build, and a revision's image.
//!
//! That code depends only on the engine's own, so one compile serves all its apps.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::SystemTime;
use std::{fs, io};

use anyhow::Result;
use torpor_model::preparation::PrepareWhen;
use torpor_model::{Digest, Size};
use torpor_split::IMAGE_BYTES_MAX;
use wasmtime::{Config, Engine, InstancePre, Module, OptLevel};

use crate::host::{self, Host, Inputs, World};
use crate::instance::Instance;
use crate::memory::{main_module, memory_of, module_with, stretches};
use crate::origin::Origin;
use crate::preparation::{MARK, Preparation};
use crate::run::{Run, WARNING};
use crate::{Program, with_memory};

/// Code that is not optimised needs more than a call may use.
const STACK_BYTES: usize = 16 << 20;
/// A cache folder keeps the code of this many engines.
const CACHED_MAX: usize = 4;
const CACHED_SUFFIX: &str = "preparer";

static ENGINE: LazyLock<Engine> = LazyLock::new(|| engine(false));

fn engine(is_metered: bool) -> Engine {
    let mut config = Config::new();
    config.cranelift_opt_level(OptLevel::None).wasm_backtrace_max_frames(None);
    config.max_wasm_stack(STACK_BYTES).async_stack_size(2 * STACK_BYTES);
    Engine::new(config.consume_fuel(is_metered)).expect("those settings fit each other")
}

pub struct Preparer(InstancePre<Host>);

pub struct Built {
    pub component: Vec<u8>,
    /// What the app has printed, and the build's warnings.
    pub log: String,
}

pub struct Prepared {
    /// What each call starts with.
    pub memory: Vec<u8>,
    pub log: String,
}

impl Prepared {
    /// The lines of the log that are such.
    pub fn warnings(&self) -> impl Iterator<Item = &str> {
        self.log.lines().filter_map(|it| it.strip_prefix(WARNING))
    }
}

impl Preparer {
    /// All that [`Preparer::native_code`] needs of a component: its main module, with an empty memory.
    pub fn module_of(component: &[u8]) -> Result<Vec<u8>> {
        module_with(main_module(component)?, &[])
    }

    /// Names the native code of that module, as this program makes it on this machine.
    pub fn name_of(module: &[u8]) -> Digest {
        let mut settings = DefaultHasher::new();
        ENGINE.precompile_compatibility_hash().hash(&mut settings);
        Digest::of_parts(&[b"torpor preparer", &settings.finish().to_le_bytes(), module])
    }

    pub fn native_code(module: &[u8]) -> Result<Vec<u8>> {
        Ok(ENGINE.precompile_module(module)?)
    }

    /// # Safety
    /// `code` is exactly what [`Preparer::native_code`] has given.
    #[allow(unsafe_code, reason = "it loads native code")]
    pub unsafe fn load(code: &[u8]) -> Result<Preparer> {
        // SAFETY: the caller's promise is all that Wasmtime asks.
        Preparer::link(&unsafe { Module::deserialize(&ENGINE, code) }?)
    }

    pub fn compile(component: &[u8]) -> Result<Preparer> {
        Preparer::link(&Module::from_binary(&ENGINE, &Preparer::module_of(component)?)?)
    }

    /// One whose builds repeat warm-ups until their cost is steady. It takes longer to compile.
    pub fn metered(component: &[u8]) -> Result<Preparer> {
        Preparer::link(&Module::from_binary(&engine(true), &Preparer::module_of(component)?)?)
    }

    /// As [`Preparer::compile`], but it keeps the native code in `folder`, to which only this user may write. It works without, too.
    #[allow(unsafe_code, reason = "it loads native code")]
    pub fn cached(component: &[u8], folder: &Path) -> Result<Preparer> {
        let module = Preparer::module_of(component)?;
        let path = folder.join(Preparer::name_of(&module).hex()).with_extension(CACHED_SUFFIX);
        let stored = fs::read(&path).unwrap_or_default();
        if let Some((code, digest)) = stored.split_last_chunk()
            && Digest::of(code) == Digest(*digest)
        {
            // SAFETY: it was written below, and its digest shows that it is whole.
            return unsafe { Preparer::load(code) };
        }
        let code = Preparer::native_code(&module)?;
        let _only_slower = store(folder, &path, &[&code[..], &Digest::of(&code).0].concat());
        // SAFETY: it was just made.
        unsafe { Preparer::load(&code) }
    }

    fn link(module: &Module) -> Result<Preparer> {
        Ok(Preparer(host::linker(module)?.instantiate_pre(module)?))
    }

    /// The component once its engine has set itself up, with no app.
    pub fn started(&self, component: &[u8]) -> Result<Vec<u8>> {
        on_large_stack(|| {
            let world = world(component, Vec::new());
            let mut instance = Instance::new(&self.0, world, &memory_of(component)?)?;
            instance.start()?;
            with_memory(component, instance.memory())
        })
    }

    /// A function that calls an export of the engine's own with some bytes, each time on a fresh instance.
    pub fn asker(
        &self,
        component: &[u8],
    ) -> Result<impl Fn(&str, &[u8]) -> Result<Vec<u8>> + Sync> {
        let (memory, world) = (memory_of(component)?, world(component, Vec::new()));
        Ok(move |export: &str, given: &[u8]| {
            on_large_stack(|| Instance::new(&self.0, world.clone(), &memory)?.ask(export, given))
        })
    }

    /// Runs the program with no settings. `seed` is for the insecure random numbers of top-level code.
    pub fn build(
        &self,
        component: &[u8],
        program: &Program,
        now: SystemTime,
        seed: [u8; 32],
    ) -> Result<Built> {
        on_large_stack(|| {
            let (origin, world) = (memory_of(component)?, world(component, Vec::new()));
            let mut run = Run::start(&self.0, world, &origin, program, inputs(now, seed)?)?;
            let ran = run.load().and_then(|()| run.warm_up());
            let read = run.settings_read();
            let (when, mut instance) = match (ran, read) {
                (Ok(()), read) => (read?, run.instance.seal()?),
                // No call will start from this memory, but it is like that of the engine's other apps.
                (Err(error), Ok(Some(_))) => {
                    run.warn(format!(
                        "with no variables or secrets, {error:#}\nA deploy runs it again with the \
                         service's own, and is refused if it still fails."
                    ));
                    (Some(PrepareWhen::Always), run.instance)
                }
                (Err(error), _) => return Err(error),
            };
            if when.is_some() {
                instance.leave_on_stack(MARK)?;
            }
            let end = stretches(instance.memory()).last().map_or(0, |it| it.end as u64);
            run.log.extend((end > IMAGE_BYTES_MAX).then(|| too_large(end)));
            let mut component = with_memory(component, instance.memory())?;
            if let Some(when) = when {
                // So a node need measure nothing.
                let program = Program { input: program.input.clone(), warm_ups: run.sent };
                let origin = Origin::new(&origin, instance.memory());
                Preparation { when, program, origin }.add_to(&mut component);
            }
            Ok(Built { component, log: run.log })
        })
    }

    /// Runs the program of a component that [`Preparer::build`] has made, from its start, with these settings.
    /// The log and any error may hold them.
    pub fn prepare(
        &self,
        component: &[u8],
        settings: Vec<(String, String)>,
        now: SystemTime,
        seed: [u8; 32],
    ) -> Result<Prepared> {
        on_large_stack(|| {
            let Preparation { program, origin, .. } = Preparation::of(component)?;
            let origin = origin.restore(&memory_of(component)?)?;
            let world = world(component, settings);
            let mut run = Run::start(&self.0, world, &origin, &program, inputs(now, seed)?)?;
            drop(origin);
            run.load()?;
            run.warm_up()?;
            Ok(Prepared { memory: run.instance.seal()?.memory().to_vec(), log: run.log })
        })
    }
}

fn too_large(bytes: u64) -> String {
    format!(
        "warning: the app has {} MiB of memory once it has loaded, and only one within {} shares its engine.\n\
         So each deploy compiles it whole, and is refused if top-level code has read one of the service's settings. \
         Load less at the top level.\n",
        bytes.div_ceil(1 << 20),
        Size(IMAGE_BYTES_MAX)
    )
}

fn world(component: &[u8], settings: Vec<(String, String)>) -> Arc<World> {
    Arc::new(World {
        settings,
        archives: torpor_split::archives(component).map(Vec::from).collect(),
    })
}

fn inputs(now: SystemTime, seed: [u8; 32]) -> Result<Inputs> {
    let unix_ms = now.duration_since(SystemTime::UNIX_EPOCH)?.as_millis().try_into()?;
    Ok(Inputs { unix_ms, seed, ..Inputs::default() })
}

fn on_large_stack<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let thread = std::thread::Builder::new().stack_size(2 * STACK_BYTES);
    std::thread::scope(|scope| {
        let running = thread.spawn_scoped(scope, work).expect("there is memory for a thread");
        running.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// It makes room first. Builds that run at once may each write the file, which is then renamed whole.
fn store(folder: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let mut cached = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().contains(CACHED_SUFFIX) {
            cached.push((entry.metadata()?.modified()?, entry.path()));
        }
    }
    cached.sort();
    cached.iter().rev().skip(CACHED_MAX - 1).for_each(|(_, old)| _ = fs::remove_file(old));
    let temporary = path.with_added_extension(std::process::id().to_string());
    fs::write(&temporary, bytes)?;
    fs::rename(temporary, path)
}
