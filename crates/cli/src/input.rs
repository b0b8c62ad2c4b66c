//! Reading the user's files, each up to a bound.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, ensure};
use torpor_model::Size;

pub const MANIFEST_NAME: &str = "torpor.toml";

/// Reads a file that holds `what`.
pub fn read_at_most(path: &Path, bytes_max: usize, what: &str) -> anyhow::Result<Vec<u8>> {
    let read = || take_at_most(File::open(path)?, bytes_max, what);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Counts while it reads, because pipes and devices state no length.
pub fn take_at_most(source: impl Read, bytes_max: usize, what: &str) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    source.take(bytes_max as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= bytes_max, "{what} may be at most {}", Size(bytes_max as u64));
    Ok(bytes)
}
