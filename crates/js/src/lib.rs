//! Makes a component of a JavaScript module.
//!
//! It has [`torpor_snapshot`] load the module into the engine, send it the warm-up requests, and take its memory.
//! The engine gets nothing of this machine, so a module that keeps no time and no random number gives the same
//! bytes in every build. `engine/` has its source, from which `engine/build.sh` makes `engine.wasm.zst`.

mod names;

use std::io::Read;
use std::sync::LazyLock;
use std::time::SystemTime;

pub use torpor_snapshot::Built;
use torpor_snapshot::{Preparer, Program, WarmUp};

static ENGINE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (packed, mut engine) = (&include_bytes!("../engine.wasm.zst")[..], Vec::new());
    let mut decoder = ruzstd::decoding::StreamingDecoder::new(packed).expect("it is zstd");
    decoder.read_to_end(&mut engine).expect("it is whole");
    engine
});

static PREPARER: LazyLock<Preparer> =
    LazyLock::new(|| Preparer::compile(&ENGINE).expect("it is valid"));
static METERED: LazyLock<Preparer> =
    LazyLock::new(|| Preparer::metered(&ENGINE).expect("it is valid"));

/// `source` may import only the engine's own modules. `seed` is for `Math.random` in top-level code.
/// The first call compiles the engine.
pub fn componentize(
    source: &str,
    warm_ups: &[WarmUp],
    now: SystemTime,
    seed: u64,
) -> anyhow::Result<Built> {
    let edited = names::without_helper(source);
    let input = edited.as_deref().unwrap_or(source).into();
    let program = Program { input, warm_ups: warm_ups.into() };
    let seed = std::array::from_fn(|at| seed.to_le_bytes()[at % 8]);
    let preparer = if warm_ups.is_empty() { &PREPARER } else { &METERED };
    let mut built = preparer.build(&ENGINE, &program, now, seed)?;
    built.log.extend(edited.err().map(|warning| format!("warning: {warning}\n")));
    Ok(built)
}
