//! What the examples that time a cell host share.

use std::path::Path;

use anyhow::Result;
use torpor_cell::artifact::fingerprint;
use torpor_cell::{ChildCommand, Compiler, CompilerConfig};
use torpor_model::Digest;
use torpor_packs::{Codec, Draft, Options, Packs};

/// Where an artifact's header names its component.
const DIGEST_FIELD: std::ops::Range<usize> = 20..52;

pub fn child(role: &str) -> Result<ChildCommand> {
    Ok(ChildCommand::new(std::env::current_exe()?, [role]))
}

/// The name of one of many copies of some code, which a host takes for different code.
pub fn copy(index: u32) -> Digest {
    Digest::of(&index.to_le_bytes())
}

/// Compiles the component, unless its code is there already under all the names.
#[tokio::main(flavor = "current_thread")]
pub async fn store(folder: &Path, component: Vec<u8>, names: &[Digest]) -> Result<()> {
    let packs = Packs::open(folder, Options::new(fingerprint()))?;
    if names.iter().all(|name| packs.has(*name)) {
        return Ok(());
    }
    let compiler = Compiler::start(CompilerConfig::new(child("compiler")?, 1))?;
    let mut run = compiler.compile(component.into()).await?.artifact.to_vec();
    let seal = |&name: &Digest| {
        run[DIGEST_FIELD].copy_from_slice(&name.0);
        let (engine, shared, shape, run_codec) = (Some(fingerprint()), false, None, Codec::Lz4);
        Draft { name, engine, shared, shape, needs: &[], run: &run, run_codec, rest: &[] }.seal()
    };
    packs.put(&names.iter().map(seal).collect::<Vec<_>>())?;
    Ok(packs.checkpoint()?)
}
