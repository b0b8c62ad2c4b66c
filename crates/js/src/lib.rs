//! Makes a component of a JavaScript module.
//!
//! It loads the module into the engine, sends it the warm-up requests, and takes a snapshot of its memory.
//! The engine gets no import but a log, so the same input gives the same bytes, and nothing of the machine
//! can be in them. `engine/` has its source, from which `engine/build.sh` makes `engine.wasm.zst`.

mod sandbox;

use std::io::Read;
use std::sync::LazyLock;

use anyhow::{Context, ensure};
use torpor_snapshot::{WarmUp, with_memory};

use crate::sandbox::Sandbox;

/// In 2001 and in 2099. They differ in each field, but no text of them differs in length.
const CLOCKS_MS: [u64; 2] = [1_005_560_716_123, 4_101_488_999_876];

static ENGINE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (packed, mut engine) = (&include_bytes!("../engine.wasm.zst")[..], Vec::new());
    let mut decoder = ruzstd::decoding::StreamingDecoder::new(packed).expect("it is zstd");
    decoder.read_to_end(&mut engine).expect("it is whole");
    engine
});

pub struct Built {
    pub component: Vec<u8>,
    /// What the module wrote to its console.
    pub log: String,
}

/// `source` may import only `torpor:key-value`. The first call compiles the engine.
pub fn componentize(source: &str, warm_ups: &[WarmUp]) -> anyhow::Result<Built> {
    let run = |clock_ms| {
        let mut sandbox = Sandbox::start()?;
        sandbox.load(source).context("the script failed as it loaded")?;
        sandbox.set_clock(clock_ms)?;
        for request in warm_ups {
            let json = serde_json::to_string(request)?;
            sandbox.warm_up(&json).with_context(|| format!("the warm-up {request} failed"))?;
        }
        let has_read_clock = sandbox.set_clock(0)?;
        anyhow::Ok((sandbox.seal()?, has_read_clock))
    };
    let (sealed, has_read_clock) = run(CLOCKS_MS[0])?;
    // Nearly every check of a token reads the clock. That is harmless if the time leaves no trace.
    ensure!(
        !has_read_clock || run(CLOCKS_MS[1]).is_ok_and(|(other, _)| other.memory == sealed.memory),
        "the warm-up depends on the time: it must keep no time, and its tokens must hold none"
    );
    Ok(Built { component: with_memory(&ENGINE, &sealed.memory)?, log: sealed.log })
}
