//! The node's journal of usage: a file in memory beside its witness, which outlasts the process as that does.
//!
//! Writing to it never waits for a disk. A journal with a gap could bill a call twice, so one that cannot
//! be written to is removed.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use torpor_core::map::NodeId;
use torpor_model::Digest;

use crate::memory::{self, memory_path};
use crate::open::Options;

/// It names tenants and services.
const MODE: u32 = 0o600;

pub struct UsageJournal {
    path: PathBuf,
    /// Locked. None until the journal is first replaced, and after an error until it is again.
    file: Option<File>,
}

/// Of the journal, and of its next version.
pub(crate) fn paths(witness: &Path) -> [PathBuf; 2] {
    ["usage", "new"].map(|extension| witness.with_extension(extension))
}

impl UsageJournal {
    /// Returns it with what the last process left. The caller has locked the node's data.
    pub fn open(cluster: Digest, node: NodeId) -> (UsageJournal, Vec<u8>) {
        let [path, _] = paths(&memory_path(&Options::new(cluster, node, 0)));
        let left = read_own(&path).unwrap_or_default();
        (UsageJournal { path, file: None }, left)
    }

    pub fn write(&mut self, replaces: bool, bytes: &[u8]) -> io::Result<()> {
        let written = match &mut self.file {
            _ if replaces => self.replace(bytes),
            Some(file) => file.write_all(bytes),
            None => Ok(()),
        };
        written.inspect_err(|_| {
            self.file = None;
            paths(&self.path).iter().for_each(|path| _ = fs::remove_file(path));
        })
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        let [_, new] = paths(&self.path);
        _ = fs::remove_file(&new);
        let file = File::options().write(true).create_new(true).mode(MODE).open(&new)?;
        file.try_lock()?;
        self.file.insert(file).write_all(bytes)?;
        fs::rename(new, &self.path)
    }
}

/// Anybody can put a file in that folder, and another user's must not decide what tenants are billed.
/// One that is locked belongs to a copy of this node that still runs, and reports it itself.
fn read_own(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut content) = (memory::options().open(path)?, Vec::new());
    let found = file.metadata()?;
    if found.is_file() && found.uid() == rustix::process::geteuid().as_raw() {
        file.try_lock()?;
        file.read_to_end(&mut content)?;
    }
    Ok(content)
}
