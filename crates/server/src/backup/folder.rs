//! The backups of a folder, and how one is added.
//!
//! The newest manifest is `backup.json`, and each earlier one is `backup-N.json`. Those numbers are the
//! only order, so no clock can change it. Adding a backup overwrites and deletes nothing of another.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use super::Manifest;
use super::manifest::{Newer, is_data_folder};
use crate::durable::{create_folder, remove_folder, sync_folder, write_durably};

const NEWEST: &str = "backup.json";
/// Holds the manifest and the rows of a backup until it is whole.
const DRAFT: &str = ".unfinished";

/// Whoever writes a folder has it alone.
#[derive(Debug)]
pub struct Folder {
    pub(super) dir: PathBuf,
    /// By their numbers.
    pub backups: BTreeMap<u64, Backup>,
    _lock: File,
}

#[derive(Debug)]
pub struct Backup {
    /// The name of its manifest.
    pub file: String,
    /// A damaged one does not stand in the way of the others.
    pub manifest: anyhow::Result<Manifest>,
}

/// A backup that is being written. What is left of it is removed when it is dropped.
pub(super) struct Draft {
    pub dir: PathBuf,
}

fn earlier_file(number: u64) -> String {
    format!("backup-{number}.json")
}

fn number_in(name: &str) -> Option<u64> {
    let number: u32 = name.strip_prefix("backup-")?.strip_suffix(".json")?.parse().ok()?;
    Some(number.into()).filter(|number| earlier_file(*number) == name)
}

impl Folder {
    pub fn open_to_read(dir: &Path) -> anyhow::Result<Folder> {
        Folder::open(dir, File::try_lock_shared)
    }

    /// Refuses a folder that is not for the backups of `new`'s cluster.
    pub(super) fn open_to_add(dir: &Path, new: &Manifest) -> anyhow::Result<Folder> {
        create_folder(dir)?;
        let folder = Folder::open(dir, File::try_lock)?;
        let is_owner_known = folder.backups.values().any(|it| it.manifest.is_ok());
        for Backup { file, manifest } in folder.backups.values() {
            match manifest {
                Ok(Manifest { cluster, .. }) => ensure!(
                    *cluster == new.cluster,
                    "it holds a backup of another cluster, {cluster}: give another folder"
                ),
                // It may be sound, and another cluster's.
                Err(error) if error.is::<io::Error>() && !is_owner_known => {
                    bail!("cannot read {file} ({error}): try again, or give another folder")
                }
                Err(error) => ensure!(!error.is::<Newer>(), "{file}: {error}"),
            }
        }
        let is_known =
            |name: &String| is_data_folder(name) || name.starts_with('.') || name == "lost+found";
        if folder.backups.is_empty()
            && let Some(name) = folder.names()?.iter().find(|name| !is_known(name))
        {
            bail!("it holds {name:?} but no backup: give an empty folder");
        }
        Ok(folder)
    }

    pub(super) fn open(
        dir: &Path,
        lock: fn(&File) -> Result<(), TryLockError>,
    ) -> anyhow::Result<Folder> {
        let _lock = File::open(dir)?;
        match lock(&_lock) {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => bail!("another backup or restore is using it"),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        let mut folder = Folder { dir: dir.into(), backups: BTreeMap::new(), _lock };
        let read = |file: String| Backup { manifest: Manifest::read(&dir.join(&file)), file };
        let names = folder.names()?;
        let earlier = names.iter().filter_map(|name| Some((number_in(name)?, read(name.clone()))));
        folder.backups.extend(earlier);
        if let Some(newest) = names.into_iter().find(|name| name == NEWEST).map(read) {
            // Its own number still counts once all before it are deleted.
            let own = newest.manifest.as_ref().ok().and_then(|manifest| manifest.number);
            folder.backups.insert(folder.next_number().max(own.unwrap_or(0)), newest);
        }
        Ok(folder)
    }

    pub(super) fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.dir)?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect()
    }

    pub(super) fn next_number(&self) -> u64 {
        self.backups.last_key_value().map_or(1, |(number, _)| number + 1)
    }

    /// Takes out the backup with this number, or else the newest. It never chooses another by itself.
    pub(super) fn choose(&mut self, number: Option<u64>) -> anyhow::Result<(u64, Manifest)> {
        let newest = self.backups.keys().last().copied();
        let newest = newest
            .with_context(|| format!("it has no {NEWEST}, so no backup was ever finished there"))?;
        let number = number.unwrap_or(newest);
        let advice = "`torpor cluster restore DIR --list` shows the backups for --number";
        let Some(Backup { file, manifest }) = self.backups.remove(&number) else {
            bail!("it has no backup {number}: {advice}");
        };
        let others = if self.backups.is_empty() { String::new() } else { format!(" ({advice})") };
        Ok((number, manifest.with_context(|| format!("{file}{others}"))?))
    }

    /// Removes what a run that was killed has left.
    pub(super) fn begin(&self, manifest: &Manifest) -> io::Result<Draft> {
        let draft = Draft { dir: self.dir.join(DRAFT) };
        remove_folder(&draft.dir)?;
        create_folder(&manifest.rows_dir(&draft.dir))?;
        Ok(draft)
    }

    /// Makes the draft the newest backup, which lasts once the folder is synced. All that takes room comes
    /// first. Between the last two steps the folder has no `backup.json`, and all its earlier backups.
    pub(super) fn commit(&mut self, draft: Draft, manifest: &Manifest) -> io::Result<()> {
        let (dir, number) = (&self.dir, self.next_number());
        write_durably(&draft.dir.join(NEWEST), &manifest.encode())?;
        sync_folder(&manifest.rows_dir(&draft.dir))?;
        fs::rename(manifest.rows_dir(&draft.dir), manifest.rows_dir(dir))?;
        if let Some((number, last)) = self.backups.iter_mut().find(|(_, it)| it.file == NEWEST) {
            last.file = earlier_file(*number);
            fs::rename(dir.join(NEWEST), dir.join(&last.file))?;
        }
        sync_folder(dir)?;
        fs::rename(draft.dir.join(NEWEST), dir.join(NEWEST))?;
        self.backups.insert(number, Backup { file: NEWEST.into(), manifest: Ok(manifest.clone()) });
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // The next run tries again.
        _ = remove_folder(&self.dir);
    }
}
