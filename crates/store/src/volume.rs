//! The database file: four fixed pages, and then extents.
//!
//! An extent is free again once its last owner drops it, and the last durable checkpoint is among
//! the owners. So nothing that a reader or a recovery could need is ever overwritten. After a write
//! fails nobody knows what the disk holds, and the volume refuses everything.
//!
//! An extent has its blocks before it is handed out. So a full disk fails an allocation, which changes
//! nothing, and never a write. The *spare* extents hold blocks for when something else has filled it.

use std::sync::{Arc, Mutex, OnceLock};
use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_state::DiskError;
use torpor_state::planted::Planted;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{decode, seal, unseal};
use crate::disk::{File, PAGE_BYTES, damaged, failed, lock};
use crate::label::Label;
use crate::open::Options;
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
/// The spare is given up piece by piece, so that whatever is filling the disk gets little of it.
const SPARE_PIECES: u64 = 32;
const MEMORY_READ_BYTES_MAX: u64 = 4 * PAGE_BYTES;

pub(crate) struct Volume {
    file: Box<dyn File>,
    label: Mutex<Label>,
    layout: Mutex<Layout>,
    failure: OnceLock<String>,
    damage: OnceLock<String>,
    pub summaries: SummaryCache,
    pub planted: Planted,
}

struct Layout {
    space: Space,
    /// Of the file. It is always durable.
    size: u64,
    spare: Vec<Span>,
    spare_piece_bytes: u64,
}

/// What may answer a read.
#[derive(Clone, Copy, Default)]
pub(crate) enum Source {
    /// Only the kernel's page cache, and only for a few pages.
    Memory,
    /// That, or else the disk.
    #[default]
    Cache,
    Disk,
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
    pub fn new(file: Box<dyn File>, options: &Options) -> Result<Arc<Volume>, DiskError> {
        let (space, size) = (Space::after(FIXED_BYTES), file.size().map_err(failed)?);
        let layout = Mutex::new(Layout { space, size, spare: Vec::new(), spare_piece_bytes: 0 });
        let (failure, damage) = Default::default();
        let summaries = SummaryCache::new(options.cache_bytes);
        let (label, planted) = (Mutex::new(Label::new(options)), options.planted);
        Ok(Arc::new(Volume { file, label, layout, failure, damage, summaries, planted }))
    }

    pub fn relabel(&self) -> Result<(), DiskError> {
        self.check_running()?;
        lock(&self.label).upgrade(&*self.file).inspect_err(|error| self.stop(error))
    }

    /// Undoes a cut of the file. Whatever of value that took fails its checksum.
    pub fn restore_size(&self) -> Result<(), DiskError> {
        let layout = &mut *lock(&self.layout);
        let is_cut = self.file.size().map_err(failed)? < layout.size;
        if is_cut { self.grow(layout, layout.size) } else { Ok(()) }
    }

    pub fn check_running(&self) -> Result<(), DiskError> {
        match (self.damage.get(), self.failure.get()) {
            (Some(cause), _) => Err(damaged(cause)),
            (None, Some(cause)) => Err(failed(cause)),
            (None, None) => Ok(()),
        }
    }

    pub fn stop(&self, error: &DiskError) {
        if !matches!(error, DiskError::Full) {
            self.failure.get_or_init(|| format!("an earlier write failed: {error}"));
        }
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

    pub fn check_within(&self, span: Span) -> Result<(), DiskError> {
        let fits = span.end() <= lock(&self.layout).size;
        fits.then_some(()).ok_or_else(|| self.found_damage("the file is cut short"))
    }

    pub fn read_unchecked(&self, span: Span) -> Result<Bytes, DiskError> {
        self.read_from(Source::Cache, span)
    }

    pub fn read_from(&self, source: Source, span: Span) -> Result<Bytes, DiskError> {
        self.check_running()?;
        let mut bytes = vec![0; span.bytes as usize];
        let read = match source {
            Source::Memory if span.bytes > MEMORY_READ_BYTES_MAX => {
                Err(io::ErrorKind::WouldBlock.into())
            }
            Source::Memory => self.file.read_cached(span.offset, &mut bytes),
            Source::Cache => self.file.read(span.offset, &mut bytes),
            Source::Disk => self.file.read_uncached(span.offset, &mut bytes),
        };
        read.map_err(failed)?;
        Ok(bytes.into())
    }

    pub fn verify(&self, address: Address, bytes: &[u8]) -> Result<(), DiskError> {
        if Address::of(address.span.offset, bytes) == address {
            return Ok(());
        }
        let Span { offset, bytes } = address.span;
        Err(self.found_damage(format_args!("{bytes} bytes at {offset} fail their checksum")))
    }

    pub fn read(&self, source: Source, address: Address) -> Result<Bytes, DiskError> {
        let bytes = self.read_from(source, address.span)?;
        self.verify(address, &bytes).map(|()| bytes)
    }

    pub fn change<T>(&self, call: impl FnOnce(&dyn File) -> io::Result<T>) -> Result<T, DiskError> {
        self.check_running()?;
        call(&*self.file).map_err(failed).inspect_err(|error| self.stop(error))
    }

    pub fn sync(&self) -> Result<(), DiskError> {
        self.change(|file| file.sync())
    }

    pub fn allocate(self: &Arc<Self>, bytes: u64) -> Result<Extent, DiskError> {
        let layout = &mut *lock(&self.layout);
        let span = self.place(layout, bytes)?;
        self.reserve_in(layout, span).inspect_err(|_| layout.space.release(span))?;
        Ok(Extent { volume: self.clone(), span })
    }

    /// Gives blocks to bytes that are in use, but that this process did not allocate.
    pub fn reserve(&self, span: Span) -> Result<(), DiskError> {
        self.reserve_in(&mut lock(&self.layout), span)
    }

    fn place(&self, layout: &mut Layout, bytes: u64) -> Result<Span, DiskError> {
        let span = layout.space.allocate(bytes.next_multiple_of(PAGE_BYTES));
        if span.end() > layout.size {
            self.grow(layout, span.end() + span.end() / GROWTH_DIVISOR)?;
        }
        Ok(span)
    }

    fn grow(&self, layout: &mut Layout, size: u64) -> Result<(), DiskError> {
        let size = size.next_multiple_of(PAGE_BYTES);
        self.change(|file| file.resize(size).and_then(|()| file.sync()))?;
        layout.size = size;
        Ok(())
    }

    fn has_blocks(&self, span: Span) -> Result<bool, DiskError> {
        self.change(|file| file.reserve(span.offset, span.bytes))
    }

    /// On a full disk it takes the blocks of the gaps, and then those of the spare.
    fn reserve_in(&self, layout: &mut Layout, span: Span) -> Result<(), DiskError> {
        if self.has_blocks(span)? {
            return Ok(());
        }
        self.discard(layout, 0);
        while !self.has_blocks(span)? {
            let piece = layout.spare.pop().ok_or(DiskError::Full)?;
            self.give_up(layout, piece);
        }
        self.fill_spare(layout)
    }

    fn give_up(&self, layout: &mut Layout, piece: Span) {
        self.file.discard(piece.offset, piece.bytes);
        layout.space.release(piece);
    }

    /// Gives the file system `bytes` of the spare, if that leaves a quarter of a whole one.
    pub fn lend_spare(&self, bytes: u64) -> bool {
        let layout = &mut *lock(&self.layout);
        let pieces = bytes.div_ceil(layout.spare_piece_bytes.max(1));
        let kept = (layout.spare.len() as u64).checked_sub(pieces);
        let Some(kept) = kept.filter(|kept| *kept >= SPARE_PIECES / 4) else { return false };
        layout.spare.split_off(kept as usize).into_iter().for_each(|it| self.give_up(layout, it));
        true
    }

    /// Holds `bytes` spare from now on, or as much of that as the disk has.
    pub fn hold_spare(&self, bytes: u64) -> Result<(), DiskError> {
        let layout = &mut *lock(&self.layout);
        layout.spare_piece_bytes = (bytes / SPARE_PIECES).next_multiple_of(PAGE_BYTES);
        // With one sync, where growing piece by piece would take many.
        if layout.size < bytes {
            self.grow(layout, layout.size + bytes)?;
        }
        self.fill_spare(layout)
    }

    fn fill_spare(&self, layout: &mut Layout) -> Result<(), DiskError> {
        while layout.spare_piece_bytes > 0 && (layout.spare.len() as u64) < SPARE_PIECES {
            let piece = self.place(layout, layout.spare_piece_bytes)?;
            if !self.has_blocks(piece)? {
                layout.space.release(piece);
                break;
            }
            layout.spare.push(piece);
        }
        Ok(())
    }

    /// The size of the disk, and what the store could still write to it.
    pub fn total_and_free(&self) -> Result<(u64, u64), DiskError> {
        let blocks = self.file.blocks().map_err(failed)?;
        let layout = lock(&self.layout);
        let used = layout.space.used_bytes - layout.spare.iter().map(|it| it.bytes).sum::<u64>();
        Ok((blocks.total, blocks.available + blocks.held.saturating_sub(used)))
    }

    pub fn free_bytes(&self) -> Result<u64, DiskError> {
        Ok(self.total_and_free()?.1)
    }

    /// Whether a quarter of the file was freed since gaps were last discarded.
    pub fn has_freed_much(&self) -> bool {
        let layout = lock(&self.layout);
        layout.space.released_bytes >= layout.size / 4
    }

    /// Gives the file system what is free beyond `kept_bytes`. The small gaps are kept: they are used
    /// first, and writing over blocks is quicker than getting new ones.
    pub fn discard_gaps(&self, kept_bytes: u64) -> Result<(), DiskError> {
        self.check_running()?;
        let layout = &mut *lock(&self.layout);
        self.discard(layout, kept_bytes);
        self.fill_spare(layout)
    }

    fn discard(&self, layout: &mut Layout, mut kept_bytes: u64) {
        for gap in layout.space.take_gaps(layout.size) {
            let kept = gap.bytes.min(kept_bytes / PAGE_BYTES * PAGE_BYTES);
            kept_bytes -= kept;
            if kept < gap.bytes {
                self.file.discard(gap.offset + kept, gap.bytes - kept);
            }
        }
    }

    /// Takes an extent that an earlier process allocated.
    pub fn claim(self: &Arc<Self>, span: Span) -> Result<Extent, DiskError> {
        let span = Span { bytes: span.bytes.next_multiple_of(PAGE_BYTES), ..span };
        self.check_within(span)?;
        if !lock(&self.layout).space.claim(span) {
            return Err(self.found_damage(format_args!("two extents overlap at {}", span.offset)));
        }
        Ok(Extent { volume: self.clone(), span })
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        lock(&self.volume.layout).space.release(self.span);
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
        self.volume().read(Source::Cache, self.address)
    }
}
