//! The database file: four fixed pages, and then extents.
//!
//! An extent is free again once its last owner drops it, and the last durable checkpoint is among
//! the owners. So nothing that a reader or a recovery could need is ever overwritten. After a write
//! fails nobody knows what the disk holds, and the volume refuses everything.

use std::sync::{Arc, Mutex, OnceLock};
use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_core::state::DiskError;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{decode, seal, unseal};
use crate::disk::{File, PAGE_BYTES, damaged, failed, lock};
use crate::space::{Space, Span};
use crate::tree::SummaryCache;

/// After the label's page.
pub(crate) const ROOT_OFFSETS: [u64; 2] = [PAGE_BYTES, 2 * PAGE_BYTES];
/// Damage that was found while running is noted here, for the next start.
const VERDICT_OFFSET: u64 = 3 * PAGE_BYTES;
const VERDICT_BYTES: usize = 256;
const VERDICT_SEAL: &[u8] = b"torpor verdict";
pub(crate) const FIXED_BYTES: u64 = 4 * PAGE_BYTES;

/// The file grows by this part of itself, so that few writes wait for it to.
const GROWTH_DIVISOR: u64 = 8;

pub(crate) struct Volume {
    file: Box<dyn File>,
    /// With the size of the file, which is always durable.
    space: Mutex<(Space, u64)>,
    failure: OnceLock<String>,
    damage: OnceLock<String>,
    pub summaries: SummaryCache,
}

/// Where some bytes lie, and what they must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Address {
    pub span: Span,
    pub checksum: u64,
}

impl Address {
    pub fn of(offset: u64, bytes: &[u8]) -> Address {
        Address { span: Span { offset, bytes: bytes.len() as u64 }, checksum: xxh3_64(bytes) }
    }
}

pub(crate) struct Extent {
    pub volume: Arc<Volume>,
    pub span: Span,
}

/// Bytes that are written once, in an extent of their own.
pub(crate) struct Blob {
    extent: Extent,
    pub address: Address,
}

impl Volume {
    pub fn new(file: Box<dyn File>, cache_bytes: usize) -> Result<Arc<Volume>, DiskError> {
        let space = Mutex::new((Space::after(FIXED_BYTES), file.size().map_err(failed)?));
        let (failure, damage) = Default::default();
        let summaries = SummaryCache::new(cache_bytes);
        Ok(Arc::new(Volume { file, space, failure, damage, summaries }))
    }

    pub fn check_running(&self) -> Result<(), DiskError> {
        match (self.damage.get(), self.failure.get()) {
            (Some(cause), _) => Err(damaged(cause)),
            (None, Some(cause)) => Err(failed(cause)),
            (None, None) => Ok(()),
        }
    }

    pub fn stop(&self, error: &DiskError) {
        self.failure.get_or_init(|| format!("an earlier write failed: {error}"));
    }

    /// Only what comes through here counts as damage, because a damaged database is given up.
    pub fn found_damage(&self, cause: impl fmt::Display) -> DiskError {
        damaged(self.damage.get_or_init(|| cause.to_string()))
    }

    pub fn damage(&self) -> Option<&String> {
        self.damage.get()
    }

    /// Makes the next start give the database up, if damage was found. If even this write fails,
    /// that start finds the damage again.
    pub fn record_verdict(&self) {
        if let Some(cause) = self.damage() {
            let verdict = seal(VERDICT_SEAL, cause, VERDICT_BYTES);
            let _found_again = self.file.write_durably(VERDICT_OFFSET, &verdict);
        }
    }

    pub fn check_verdict(&self) -> Result<(), DiskError> {
        let span = Span { offset: VERDICT_OFFSET, bytes: VERDICT_BYTES as u64 };
        self.check_within(Span { offset: 0, bytes: FIXED_BYTES })?;
        match unseal(VERDICT_SEAL, &self.read_unchecked(span)?) {
            Some(verdict) => Err(self.found_damage(decode::<&str>(verdict)?)),
            None => Ok(()),
        }
    }

    fn check_within(&self, span: Span) -> Result<(), DiskError> {
        let fits = span.end() <= lock(&self.space).1;
        fits.then_some(()).ok_or_else(|| self.found_damage("the file is cut short"))
    }

    pub fn read_unchecked(&self, span: Span) -> Result<Bytes, DiskError> {
        self.check_running()?;
        let mut bytes = vec![0; span.bytes as usize];
        self.file.read(span.offset, &mut bytes).map_err(failed)?;
        Ok(bytes.into())
    }

    pub fn verify(&self, address: Address, bytes: &[u8]) -> Result<(), DiskError> {
        if Address::of(address.span.offset, bytes) == address {
            return Ok(());
        }
        let Span { offset, bytes } = address.span;
        Err(self.found_damage(format_args!("{bytes} bytes at {offset} fail their checksum")))
    }

    pub fn read(&self, address: Address) -> Result<Bytes, DiskError> {
        let bytes = self.read_unchecked(address.span)?;
        self.verify(address, &bytes).map(|()| bytes)
    }

    pub fn change(&self, call: impl FnOnce(&dyn File) -> io::Result<()>) -> Result<(), DiskError> {
        self.check_running()?;
        call(&*self.file).map_err(failed).inspect_err(|error| self.stop(error))
    }

    pub fn sync(&self) -> Result<(), DiskError> {
        self.change(|file| file.sync())
    }

    pub fn allocate(self: &Arc<Self>, bytes: u64) -> Result<Extent, DiskError> {
        let (space, size) = &mut *lock(&self.space);
        let span = space.allocate(bytes.next_multiple_of(PAGE_BYTES));
        if span.end() > *size {
            let grown = (span.end() + span.end() / GROWTH_DIVISOR).next_multiple_of(PAGE_BYTES);
            self.change(|file| file.resize(grown).and_then(|()| file.sync()))?;
            *size = grown;
        }
        Ok(Extent { volume: self.clone(), span })
    }

    /// Gives the file system what is free beyond `kept_bytes`, if much has been freed. The small
    /// gaps are kept: they are used first, and writing over blocks is quicker than getting new ones.
    pub fn discard_gaps(&self, mut kept_bytes: u64) -> Result<(), DiskError> {
        self.check_running()?;
        let (space, size) = &mut *lock(&self.space);
        for gap in space.take_gaps(*size) {
            let kept = gap.bytes.min(kept_bytes / PAGE_BYTES * PAGE_BYTES);
            kept_bytes -= kept;
            if kept < gap.bytes {
                self.file.discard(gap.offset + kept, gap.bytes - kept);
            }
        }
        Ok(())
    }

    /// Takes an extent that an earlier process allocated.
    pub fn claim(self: &Arc<Self>, span: Span) -> Result<Extent, DiskError> {
        let span = Span { bytes: span.bytes.next_multiple_of(PAGE_BYTES), ..span };
        self.check_within(span)?;
        if !lock(&self.space).0.claim(span) {
            return Err(self.found_damage(format_args!("two extents overlap at {}", span.offset)));
        }
        Ok(Extent { volume: self.clone(), span })
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        lock(&self.volume.space).0.release(self.span);
    }
}

impl Blob {
    /// Durable from the next sync on.
    pub fn write(volume: &Arc<Volume>, mut bytes: Vec<u8>) -> Result<Arc<Blob>, DiskError> {
        let extent = volume.allocate(bytes.len() as u64)?;
        let address = Address::of(extent.span.offset, &bytes);
        // The kernel would read a page that is written in part.
        bytes.resize(extent.span.bytes as usize, 0);
        volume.change(|file| file.write(extent.span.offset, &bytes))?;
        Ok(Arc::new(Blob { extent, address }))
    }

    pub fn claim(volume: &Arc<Volume>, address: Address) -> Result<Arc<Blob>, DiskError> {
        Ok(Arc::new(Blob { extent: volume.claim(address.span)?, address }))
    }

    pub fn volume(&self) -> &Volume {
        &self.extent.volume
    }

    pub fn read(&self) -> Result<Bytes, DiskError> {
        self.volume().read(self.address)
    }
}
