//! A folder that is filled whole or not at all.
//!
//! It is written under a hidden name that follows from its own. So if its writer is killed, the next
//! one finds what was left, with the keys and data in it, and removes that.
//!
//! A new folder appears in one step. One that is there already may be a mount point or lie behind a link,
//! and has its own owner and mode. So it stays, and the finished entries are moved into it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use crate::durable::{folder_of, remove_folder, sync_folder};

const SUFFIX: &str = ".partial";
/// A new file system has this at its top.
const LOST_AND_FOUND: &str = "lost+found";

/// Dropping it removes what was not committed.
pub struct Staging {
    path: PathBuf,
    target: PathBuf,
    _lock: File,
}

impl Staging {
    /// The target must be absent or empty.
    pub fn of(target: &Path) -> anyhow::Result<Staging> {
        let target = std::path::absolute(target)?;
        let path = if target.is_dir() {
            ensure_empty(&target)?;
            target.join(SUFFIX)
        } else {
            ensure!(target.symlink_metadata().is_err(), "it is not a folder");
            let name = target.file_name().context("it has no name")?.to_string_lossy();
            fs::create_dir_all(folder_of(&target))?;
            target.with_file_name(format!(".{name}{SUFFIX}"))
        };
        let lock = || {
            let folder = File::open(&path)?;
            folder.try_lock().context("another command is writing it")?;
            anyhow::Ok(folder)
        };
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

    /// `last` is the file by which the folder is used.
    pub fn commit(self, last: &str) -> anyhow::Result<()> {
        if folder_of(&self.path) != self.target {
            sync_folder(&self.path)?;
            fs::rename(&self.path, &self.target)?;
            return Ok(sync_folder(folder_of(&self.target))?);
        }
        ensure_empty(&self.target)?;
        let entries = fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name()));
        let mut names = entries.collect::<anyhow::Result<Vec<_>>>()?;
        names.sort_by_key(|name| name == last);
        for name in names {
            fs::rename(self.path.join(&name), self.target.join(&name))?;
        }
        Ok(sync_folder(&self.target)?)
    }
}

fn ensure_empty(folder: &Path) -> anyhow::Result<()> {
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let is_spare = name == SUFFIX || name == LOST_AND_FOUND;
        ensure!(is_spare, "it is not empty: give another folder with --out");
    }
    Ok(())
}

impl Drop for Staging {
    fn drop(&mut self) {
        let _left_for_the_next_writer = remove_folder(&self.path);
    }
}
