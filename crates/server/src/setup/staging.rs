//! A folder that is filled whole or not at all.
//!
//! It is written under a hidden name that follows from its own. So if its writer is killed, the next
//! one finds what was left, with the keys and data in it, and removes that.
//!
//! A new folder appears in one step. One that is there already may be a mount point or lie behind a link,
//! and has its own owner and mode. So it stays, and the finished entries are moved into it. They are
//! listed first. If the moves break off, the entries are taken back, unless one has changed since: a node
//! may have been started on it.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use crate::durable::{folder_of, remove_folder, sync_folder, write_durably};

const SUFFIX: &str = ".partial";
/// The hidden folder in a target that exists. It is removed unasked, so no other program may use the name.
const INNER: &str = ".torpor.partial";
/// In the hidden folder, from just before its entries are moved.
const LIST_FILE: &str = ".moving";
/// A new file system has this at its top.
const LOST_AND_FOUND: &str = "lost+found";
const NOT_EMPTY: &str = "it is not empty: give another folder with --out";

/// Dropping it removes what was not committed.
pub struct Staging {
    path: PathBuf,
    target: PathBuf,
    lock: File,
}

impl Staging {
    /// The target must be absent or empty.
    pub fn of(target: &Path) -> anyhow::Result<Staging> {
        let target = std::path::absolute(target)?;
        let path = if target.is_dir() {
            target.join(INNER)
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
            clear(&path, &target)?;
        }
        if target.is_dir() {
            ensure_empty(&target)?;
        }
        fs::create_dir(&path)?;
        Ok(Staging { lock: lock()?, path, target })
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
        for name in self.list_entries(last)? {
            fs::rename(self.path.join(&name), self.target.join(&name))?;
            sync_folder(&self.target)?;
        }
        Ok(())
    }

    /// Writes the list, and returns the names in the order of their moves.
    fn list_entries(&self, last: &str) -> anyhow::Result<Vec<OsString>> {
        let mut names = entries(&self.path)?;
        names.sort_by_key(|name| name == last);
        write_durably(&self.path.join(LIST_FILE), &serde_json::to_vec(&list(&self.path)?)?)?;
        Ok(names)
    }
}

/// Removes the hidden folder, with the entries that a commit had moved out before it broke off.
fn clear(path: &Path, target: &Path) -> anyhow::Result<()> {
    if path.join(LIST_FILE).try_exists()? && !entries(path)?.is_empty() {
        let listed: List = serde_json::from_slice(&fs::read(path.join(LIST_FILE))?)?;
        ensure!(list(target)?.iter().all(|(path, it)| listed.get(path) == Some(it)), NOT_EMPTY);
        for name in entries(target)? {
            fs::rename(target.join(&name), path.join(&name))?;
        }
        sync_folder(target)?;
    }
    Ok(remove_folder(path)?)
}

/// Each path below a folder. A file has its length, and the time of its last write.
type List = BTreeMap<String, Option<(u64, i64, i64)>>;

fn list(folder: &Path) -> io::Result<List> {
    let (mut list, mut left) =
        (List::new(), Vec::from_iter(entries(folder)?.into_iter().map(PathBuf::from)));
    while let Some(path) = left.pop() {
        let found = folder.join(&path).symlink_metadata()?;
        if found.is_dir() {
            for entry in fs::read_dir(folder.join(&path))? {
                left.push(path.join(entry?.file_name()));
            }
        }
        let written = (!found.is_dir()).then(|| (found.len(), found.mtime(), found.mtime_nsec()));
        list.insert(path.to_string_lossy().into_owned(), written);
    }
    Ok(list)
}

/// The names in a folder, but for those that an empty one may have.
fn entries(folder: &Path) -> io::Result<Vec<OsString>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| ![INNER, LIST_FILE, LOST_AND_FOUND].iter().any(|spare| name == spare));
    Ok(names)
}

fn ensure_empty(folder: &Path) -> anyhow::Result<()> {
    ensure!(entries(folder)?.is_empty(), NOT_EMPTY);
    Ok(())
}

impl Drop for Staging {
    fn drop(&mut self) {
        let _left_for_the_next_writer = clear(&self.path, &self.target);
        // Closing it would not do while a child that another thread is starting has a copy.
        let _or_else_when_closed = self.lock.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMES: [&str; 3] = ["n1", "n2", "last"];

    fn filled(target: &Path) -> Staging {
        let staging = Staging::of(target).unwrap();
        for node in &NAMES[..2] {
            fs::create_dir_all(staging.path().join(node).join("data")).unwrap();
            fs::write(staging.path().join(node).join("data/store"), "rows").unwrap();
        }
        fs::write(staging.path().join("last"), "").unwrap();
        staging
    }

    /// What is left if the writer is killed once it has moved so many entries.
    fn killed_after(moves: usize) -> tempfile::TempDir {
        let (target, aside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let staging = filled(target.path());
        let (path, kept) = (staging.path().to_owned(), aside.path().join("kept"));
        for name in &staging.list_entries("last").unwrap()[..moves] {
            fs::rename(path.join(name), target.path().join(name)).unwrap();
        }
        fs::rename(&path, &kept).unwrap();
        drop(staging);
        fs::rename(kept, path).unwrap();
        target
    }

    fn count(folder: &Path) -> usize {
        fs::read_dir(folder).unwrap().count()
    }

    #[test]
    fn the_next_writer_takes_back_what_a_killed_one_had_moved() {
        for moves in 0..NAMES.len() {
            let target = killed_after(moves);
            filled(target.path()).commit("last").unwrap();
            assert_eq!(count(target.path()), NAMES.len());
        }
    }

    #[test]
    fn nothing_is_taken_back_from_a_folder_that_is_whole_or_was_used_since() {
        for (moves, written) in
            [(3, None), (2, Some("n1/data/store")), (2, Some("n2/data/new")), (2, Some("other"))]
        {
            let target = killed_after(moves);
            written.inspect(|it| fs::write(target.path().join(it), "later").unwrap());
            let before = list(target.path()).unwrap();
            let refusal = Staging::of(target.path()).err().unwrap();
            assert!(refusal.to_string().contains("not empty"), "{refusal}");
            assert_eq!(list(target.path()).unwrap(), before);
        }
    }

    #[test]
    fn another_programs_partial_files_stay() {
        let target = tempfile::tempdir().unwrap();
        fs::create_dir(target.path().join(".partial")).unwrap();
        assert!(Staging::of(target.path()).is_err() && target.path().join(".partial").is_dir());
    }

    #[test]
    fn a_writer_that_fails_among_its_moves_leaves_the_folder_empty() {
        let target = tempfile::tempdir().unwrap();
        let staging = filled(target.path());
        staging.list_entries("last").unwrap();
        fs::rename(staging.path().join("n1"), target.path().join("n1")).unwrap();
        drop(staging);
        assert_eq!(count(target.path()), 0);
    }
}
