//! A folder that appears whole or not at all.
//!
//! It is written under a hidden name that follows from its own. So if its writer is killed, the next
//! one finds what was left, with the keys and data in it, and removes that.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::durable::{folder_of, remove_folder, sync_folder};

/// Dropping it removes what was not committed.
pub struct Staging {
    path: PathBuf,
    target: PathBuf,
    _lock: File,
}

impl Staging {
    pub fn beside(target: &Path) -> anyhow::Result<Staging> {
        let target = std::path::absolute(target)?;
        let name = target.file_name().context("it has no name")?.to_string_lossy();
        let path = target.with_file_name(format!(".{name}.partial"));
        let lock = || {
            let folder = File::open(&path)?;
            folder.try_lock().context("another command is writing it")?;
            anyhow::Ok(folder)
        };
        fs::create_dir_all(folder_of(&target))?;
        if path.try_exists()? {
            let _abandoned = lock()?;
            remove_folder(&path)?;
        }
        fs::create_dir(&path)?;
        Ok(Staging { _lock: lock()?, path, target })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The target must be absent or empty.
    pub fn commit(self) -> anyhow::Result<()> {
        sync_folder(&self.path)?;
        fs::rename(&self.path, &self.target)?;
        Ok(sync_folder(folder_of(&self.target))?)
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        let _left_for_the_next_writer = remove_folder(&self.path);
    }
}
