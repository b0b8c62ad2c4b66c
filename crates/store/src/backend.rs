//! The database file as redb sees it: the part after the label, with every page checked.
//!
//! redb verifies its checksums only while it opens. Later it would follow a damaged page to a wrong
//! or missing row, or copy it under a fresh checksum. So this remembers a hash of each page that
//! was written, or read while opening, and refuses a page that comes back different.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use redb::{BackendError, StorageBackend};
use torpor_core::state::DiskError;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{damaged, failed};
use crate::label::PAGE_BYTES;

/// The hash of a page whose content is not known.
const UNKNOWN: u64 = 0;

#[derive(Debug)]
pub(crate) struct Backend {
    file: Box<dyn StorageBackend>,
    /// One for each whole page of the file: 2 MiB of memory per GiB.
    hashes: Mutex<Vec<u64>>,
    stopped: Arc<AtomicBool>,
}

impl Backend {
    /// Once `stopped` is set, nothing more is written or read.
    pub fn new(file: Box<dyn StorageBackend>, stopped: Arc<AtomicBool>) -> Result<Self, DiskError> {
        let pages = (file.len().map_err(failed)? / PAGE_BYTES).saturating_sub(1);
        Ok(Backend { file, hashes: Mutex::new(vec![UNKNOWN; pages as usize]), stopped })
    }

    fn hashes(&self) -> MutexGuard<'_, Vec<u64>> {
        self.hashes.lock().expect("nothing panics while it holds the hashes")
    }

    fn on_file<T>(
        &self,
        call: impl FnOnce(&dyn StorageBackend) -> Result<T, BackendError>,
    ) -> Result<T, BackendError> {
        if self.stopped.load(Ordering::Relaxed) {
            return Err(carry(failed("the store is closed")));
        }
        call(&*self.file).map_err(|error| carry(failed(error)))
    }
}

/// The number and hash of each page that `data` covers. redb writes only its header in part.
fn pages(offset: u64, data: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    assert!(offset < PAGE_BYTES || offset.is_multiple_of(PAGE_BYTES), "redb uses whole pages");
    let numbers = (offset / PAGE_BYTES) as usize..;
    numbers.zip(data.chunks_exact(PAGE_BYTES as usize).map(xxh3_64)).filter(|(page, _)| *page > 0)
}

impl StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.on_file(|file| file.len())?.saturating_sub(PAGE_BYTES))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        if offset + out.len() as u64 > self.hashes().len() as u64 * PAGE_BYTES {
            return Err(carry(damaged("the file is cut short")));
        }
        self.on_file(|file| file.read(PAGE_BYTES + offset, out))?;
        for (page, hash) in pages(offset, out) {
            let known = &mut self.hashes()[page];
            if ![UNKNOWN, hash].contains(known) {
                return Err(carry(damaged(format_args!("page {page} changed on the disk"))));
            }
            *known = hash;
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.on_file(|file| file.set_len(PAGE_BYTES + len))?;
        self.hashes().resize((len / PAGE_BYTES) as usize, UNKNOWN);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.on_file(|file| file.sync_data())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.on_file(|file| file.write(PAGE_BYTES + offset, data))?;
        pages(offset, data).for_each(|(page, hash)| self.hashes()[page] = hash);
        Ok(())
    }
}

/// Sends an error through redb, for [`classify`] to take out again.
fn carry(error: DiskError) -> BackendError {
    BackendError::Other(Box::new(error))
}

/// Only what is known to be damage counts as damage, because a damaged database is given up.
pub(crate) fn classify(error: impl Into<redb::Error>) -> DiskError {
    match error.into() {
        redb::Error::Backend(carried) => carried.downcast().map_or_else(failed, |error| *error),
        // The file's own errors are all carried, so `Io` is redb's verdict on a header.
        error @ (redb::Error::Corrupted(_)
        | redb::Error::Io(_)
        | redb::Error::UpgradeRequired(_)) => damaged(error),
        error => failed(error),
    }
}
