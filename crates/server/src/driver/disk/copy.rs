//! The copy of its data folder that a node keeps before it follows a recovery which it had no part in.
//!
//! Its replicas may hold acknowledged changes that the survivors lacked. The copy is a data folder as a
//! crash could have left it, without the index of code, which a start makes again.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use torpor_core::map::Era;
use torpor_store::Store;

use super::room::when_there_is_room;
use crate::durable::{create_folder, remove_folder, sync_folder};

const STORE: &str = "store";
const PACKS: &str = "code/packs";

/// Waits until the disk has room for it. A copy that is there already stays as it is.
pub(super) fn keep(store: &Store, data: &Path, era: Era) -> io::Result<()> {
    let kept = data.join(format!("before-recovery-{era}"));
    if kept.try_exists()? {
        return Ok(());
    }
    let (draft, folder) = (kept.with_extension("draft"), kept.display());
    tracing::warn!(event = "OldReplicasCopied", %folder, "missed a recovery, and first copies its data");
    let attempt = || {
        remove_folder(&draft)?;
        fill(store, data, &draft).inspect_err(|_| _ = remove_folder(&draft))
    };
    when_there_is_room(attempt, |error| {
        matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    })?;
    fs::rename(&draft, &kept)?;
    sync_folder(data)
}

fn fill(store: &Store, data: &Path, draft: &Path) -> io::Result<()> {
    let files = packs(data)?.into_iter().chain([STORE.into()]);
    let bytes: u64 = files.filter_map(|it| Some(data.join(it).metadata().ok()?.len())).sum();
    let disk = rustix::fs::statvfs(data)?;
    if disk.f_bavail * disk.f_frsize < bytes {
        return Err(io::ErrorKind::StorageFull.into());
    }
    create_folder(&draft.join(PACKS))?;
    store.while_still(|| fs::copy(data.join(STORE), draft.join(STORE)))?;
    File::open(draft.join(STORE))?.sync_all()?;
    // A collection moves code to the last pack and deletes an earlier one, so the list is read each time.
    let mut last = PathBuf::new();
    while let Some(pack) = packs(data)?.into_iter().filter(|pack| *pack > last).min() {
        match fs::copy(data.join(&pack), draft.join(&pack)) {
            Ok(_) => File::open(draft.join(&pack))?.sync_all()?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        last = pack;
    }
    sync_folder(&draft.join(PACKS))?;
    sync_folder(draft)
}

/// Their paths within the data folder.
fn packs(data: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(data.join(PACKS))?
        .map(|entry| Ok(Path::new(PACKS).join(entry?.file_name())))
        .collect()
}
