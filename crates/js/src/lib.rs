//! Makes a component of a JavaScript module.
//!
//! It loads the module into the engine, sends it the warm-up requests, and takes a snapshot of its memory.
//! The engine gets no import but a log, so a module that keeps no time and no random number gives the same
//! bytes in every build. `engine/` has its source, from which `engine/build.sh` makes `engine.wasm.zst`.

mod names;
mod sandbox;
mod script;

use std::io::Read;
use std::sync::LazyLock;
use std::time::SystemTime;

use torpor_snapshot::{WarmUp, add_top_level_reads, with_memory};

use crate::sandbox::Inputs;
use crate::script::Script;

static ENGINE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (packed, mut engine) = (&include_bytes!("../engine.wasm.zst")[..], Vec::new());
    let mut decoder = ruzstd::decoding::StreamingDecoder::new(packed).expect("it is zstd");
    decoder.read_to_end(&mut engine).expect("it is whole");
    engine
});

pub struct Built {
    pub component: Vec<u8>,
    /// What the module wrote to its console, and then the build's warnings.
    pub log: String,
}

/// `source` may import only `torpor:key-value`. `seed` is for `Math.random` in top-level code.
/// The first call compiles the engine.
pub fn componentize(
    source: &str,
    warm_ups: &[WarmUp],
    now: SystemTime,
    seed: u64,
) -> anyhow::Result<Built> {
    let unix_ms = now.duration_since(SystemTime::UNIX_EPOCH)?.as_millis().try_into()?;
    let edited = names::without_helper(source);
    let source = edited.as_deref().unwrap_or(source);
    let script = Script { source, warm_ups, top: Inputs { unix_ms, elapsed_ms: 0, seed } };
    let run = script.run(unix_ms)?;
    let mut log = run.sealed.log.clone();
    let checked = [script.check_top_level(&run)?, script.check_warm_up(&run)?];
    for warning in edited.as_ref().err().into_iter().chain(checked.iter().flatten()) {
        log += &format!("warning: {warning}\n");
    }
    let mut component = with_memory(&ENGINE, &run.sealed.memory)?;
    add_top_level_reads(&mut component, &run.sealed.reads);
    Ok(Built { component, log })
}
