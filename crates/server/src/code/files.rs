//! Code on a node's disk, at the paths where cell hosts look for it.
//!
//! A file appears whole, by a rename, and counts as present only once that rename is durable.
//! Everything here blocks.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::{fs, io};

use anyhow::Context;
use bytes::Bytes;
use torpor_cell::{artifact, artifact_path, component_path};
use torpor_model::Digest;
use torpor_model::limits::COMPONENT_BYTES_MAX;

use super::Bundle;
use crate::durable::{create_folder, folder_of, remove_folder, sync_folder, write_through};

pub(crate) struct CodeFiles {
    dir: PathBuf,
    temp_dir: PathBuf,
    /// At most one entry for each thread.
    writing: Mutex<HashSet<Digest>>,
    written: Condvar,
}

impl CodeFiles {
    pub fn new(data: &Path) -> CodeFiles {
        let dir = data.join("code");
        let (writing, written) = Default::default();
        CodeFiles { temp_dir: dir.join("tmp"), dir, writing, written }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Clears up after a crash, and makes every folder. The data folder must be locked.
    pub fn prepare(&self) -> io::Result<()> {
        remove_folder(&self.temp_dir)?;
        create_folder(&self.temp_dir)?;
        let paths: Vec<_> = (0..=u8::MAX).flat_map(|byte| self.paths(Digest([byte; 32]))).collect();
        paths.iter().try_for_each(|path| fs::create_dir_all(folder_of(path)))?;
        // Also for a file that the last process renamed just before it died.
        let folders = paths.iter().flat_map(|path| path.ancestors().skip(1));
        let folders: BTreeSet<_> = folders.filter(|it| it.starts_with(&self.dir)).collect();
        folders.into_iter().try_for_each(sync_folder)
    }

    /// Whether both files are there and durable. It does not look inside them.
    pub fn has(&self, digest: Digest) -> bool {
        self.size_bytes(digest).is_some() && !self.lock().contains(&digest)
    }

    pub(super) fn size_bytes(&self, digest: Digest) -> Option<usize> {
        self.paths(digest).iter().map(|path| Some(path.metadata().ok()?.len() as usize)).sum()
    }

    pub(super) fn load(&self, digest: Digest) -> Option<Bundle> {
        let [component, native] = self.paths(digest);
        let bundle = Bundle {
            digest,
            component: read(&component, COMPONENT_BYTES_MAX)?,
            artifact: read(&native, artifact::BYTES_MAX)?,
        };
        bundle.verify().ok()?;
        drop(self.lock_when_not_writing(digest));
        Some(bundle)
    }

    pub(super) fn load_component(&self, digest: Digest) -> Option<Bytes> {
        let component = read(&component_path(&self.dir, digest), COMPONENT_BYTES_MAX);
        component.filter(|component| Digest::of(component) == digest)
    }

    /// Writes nothing if the bundle is damaged, or if a good copy is here already.
    pub(super) fn store(&self, bundle: &Bundle) -> anyhow::Result<()> {
        bundle.verify()?;
        if self.load(bundle.digest).is_some() {
            return Ok(());
        }
        self.lock_when_not_writing(bundle.digest).insert(bundle.digest);
        let [component, native] = self.paths(bundle.digest);
        let had_component = component.exists();
        let written = self
            .write(&component, &bundle.component)
            .and_then(|()| self.write(&native, &bundle.artifact));
        if written.is_err() {
            // If it was renamed but not synced, it would pass for durable.
            let _absent = fs::remove_file(native);
            // Half a bundle would only take the room that the store needs.
            if !had_component {
                let _absent = fs::remove_file(component);
            }
        }
        self.lock().remove(&bundle.digest);
        self.written.notify_all();
        written.with_context(|| format!("cannot write to {}", self.dir.display()))
    }

    /// A repair must also work where whole folders were deleted.
    fn write(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        create_folder(&self.temp_dir)?;
        create_folder(folder_of(path))?;
        write_through(&self.temp_dir, path, bytes)
    }

    fn paths(&self, digest: Digest) -> [PathBuf; 2] {
        [component_path(&self.dir, digest), artifact_path(&self.dir, digest)]
    }

    fn lock(&self) -> MutexGuard<'_, HashSet<Digest>> {
        self.writing.lock().expect("a panic ends the process")
    }

    fn lock_when_not_writing(&self, digest: Digest) -> MutexGuard<'_, HashSet<Digest>> {
        let free = self.written.wait_while(self.lock(), |writing| writing.contains(&digest));
        free.expect("a panic ends the process")
    }
}

/// A file that cannot be read is no different from a damaged one: both get replaced.
fn read(path: &Path, bytes_max: usize) -> Option<Bytes> {
    let fits = path.metadata().ok()?.len() <= bytes_max as u64;
    fits.then(|| fs::read(path).ok().map(Bytes::from))?
}

#[cfg(test)]
mod tests {
    use super::*;

    fn prepared(data: &Path) -> CodeFiles {
        let files = CodeFiles::new(data);
        files.prepare().unwrap();
        files
    }

    #[test]
    fn a_start_removes_what_a_crash_left() {
        let data = tempfile::tempdir().unwrap();
        let litter = prepared(data.path()).temp_dir.join("half");
        fs::write(&litter, "x").unwrap();
        prepared(data.path());
        assert!(!litter.exists());
    }

    #[test]
    fn damaged_code_is_neither_stored_nor_served() {
        let data = tempfile::tempdir().unwrap();
        let files = prepared(data.path());
        let digest = Digest::of(b"component");
        let bundle = Bundle { digest, component: "component".into(), artifact: "junk".into() };
        assert!(files.store(&bundle).unwrap_err().to_string().contains("native code is unusable"));
        assert!(!files.has(digest));

        let [component, native] = files.paths(digest);
        fs::write(&component, "component").unwrap();
        fs::write(native, "junk").unwrap();
        assert!(files.load(digest).is_none());
        assert_eq!(files.load_component(digest), Some("component".into()));
        fs::write(&component, "compOnent").unwrap();
        assert_eq!(files.load_component(digest), None);
    }
}
