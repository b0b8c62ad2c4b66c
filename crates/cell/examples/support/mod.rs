//! What the examples that time a cell host share.

use std::path::Path;

use anyhow::Result;
use torpor_cell::artifact::fingerprint;
use torpor_cell::parts::whole_record;
use torpor_cell::{ChildCommand, Compiled, Compiler, CompilerConfig};
use torpor_model::Digest;
use torpor_packs::{Options, Packs};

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
    let compiled = compiler.compile(component.into()).await?;
    let seal = |&name: &Digest| {
        let mut artifact = compiled.artifact.to_vec();
        artifact[DIGEST_FIELD].copy_from_slice(&name.0);
        whole_record(name, &[], &Compiled { artifact: artifact.into(), ..compiled.clone() })
    };
    packs.put(&names.iter().map(seal).collect::<Vec<_>>())?;
    Ok(packs.checkpoint()?)
}
