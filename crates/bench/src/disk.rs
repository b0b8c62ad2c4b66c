//! What is done to the data folder of a node that is not running.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise, syncfs};
use walkdir::WalkDir;

pub const BLOCK_BYTES: u64 = 512;

/// Takes these files, and no others, out of the page cache.
pub fn evict(folder: &Path) -> Result<()> {
    // Only clean pages can be dropped.
    syncfs(File::open(folder)?)?;
    for entry in WalkDir::new(folder) {
        let entry = entry?;
        if entry.file_type().is_file() {
            fadvise(File::open(entry.path())?, 0, None, Advice::DontNeed)?;
        }
    }
    Ok(())
}

/// The blocks that its files take. Unlike the rest here, this may be asked of a running node.
pub fn used_bytes(folder: &Path) -> u64 {
    let files = WalkDir::new(folder).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    files.map(|file| file.blocks() * BLOCK_BYTES).sum()
}

/// Leaves the folder itself, which may be a mount point.
pub fn empty(folder: &Path) -> Result<()> {
    for entry in WalkDir::new(folder).min_depth(1).contents_first(true) {
        let entry = entry?;
        let remove = if entry.file_type().is_dir() { fs::remove_dir } else { fs::remove_file };
        remove(entry.path()).with_context(|| format!("removing {:?}", entry.path()))?;
    }
    Ok(())
}

/// Makes the existing folder `to` hold just what `from` does.
pub fn mirror(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    for entry in WalkDir::new(from).min_depth(1) {
        let entry = entry?;
        let copy = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::create_dir(copy)?;
        } else {
            fs::copy(entry.path(), copy).with_context(|| format!("copying {:?}", entry.path()))?;
        }
    }
    Ok(())
}
