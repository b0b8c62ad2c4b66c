//! The copy of a backup of version 1 or 2, which is made before the first later one takes its place.
//!
//! No shard has noted such a backup, so nothing shows whether the cluster still has all that it holds.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use super::{MANIFEST_FILE, Manifest};
use crate::durable::{create_folder, remove_folder, sync_folder};

/// Returns the copy, which is a backup's folder inside `dir`. It appears whole or not at all.
pub(super) fn keep_copy(dir: &Path, backup: &Manifest) -> io::Result<PathBuf> {
    let (kept, draft) = (dir.join(format!("before-upgrade-{:016x}", backup.id)), dir.join(".copy"));
    if !kept.try_exists()? {
        remove_folder(&draft)?;
        fill(&draft, dir, backup).inspect_err(|_| _ = remove_folder(&draft))?;
        fs::rename(&draft, &kept)?;
    }
    sync_folder(dir).map(|()| kept)
}

fn fill(draft: &Path, dir: &Path, backup: &Manifest) -> io::Result<()> {
    create_folder(draft)?;
    copy(&dir.join(MANIFEST_FILE), &draft.join(MANIFEST_FILE))?;
    for part in [Manifest::rows_dir, Manifest::code_dir] {
        // A damaged backup must not stand in the way of a sound one.
        if part(backup, dir).try_exists()? {
            copy(&part(backup, dir), &part(backup, draft))?;
        }
    }
    sync_folder(draft)
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_dir() {
        create_folder(to)?;
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            copy(&from.join(&name), &to.join(&name))?;
        }
    } else {
        fs::copy(from, to)?;
    }
    File::open(to)?.sync_all()
}
