//! Split services in a cell host: an image of their own, on a base and an engine that they share.
//!
//! A wake keeps the image compressed, and a call [expands](crate::engine::Pieces) what it touches.
//! An image that differs little from its base is written by each call instead. Once either has cost
//! about as much as expanding all of it into a file, the service gets one, which its calls map.

mod turns;

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use anyhow::Result;
use torpor_split::{BaseMemory, Damaged, Expander, Image, PAGE_BYTES, Patch};

use self::turns::Turns;
use crate::engine::{ImageFile, Piece, Pieces, SPARE_SLOTS_MAX, Spares, Start};
use crate::guest::Handler;
use crate::heap;
use crate::parts::Needs;

/// Up to this, a base or a patch is copied faster than it is mapped.
const COPIED_BYTES_MAX: usize = 512 << 10;
/// Less is written faster than a cell changes its mapping.
const MAPPED_BYTES_MIN: usize = 32 << 10;
/// In what a call costs that copies its image.
const FILE_COST: usize = 64;
const WAKE_COST: usize = 7;
/// After an eviction a file takes this many times as much, since the cache is full.
const AGAIN_FACTOR: usize = 4;
/// A spare slot with its image takes about this many times the data of its base.
const SPARE_FACTOR: usize = 4;

thread_local! {
    /// It is left out of what the host holds for the guest that first needs it.
    static EXPANDER: RefCell<Expander> = heap::weigh(RefCell::default).0;
}

pub(super) struct Service {
    pub needs: Needs,
    bytes: usize,
    globals: Vec<u32>,
    /// A large one is read again, which costs less than the fresh memory to keep it.
    small_patch: Option<Patch>,
    /// Since it last earned a file.
    costs: AtomicUsize,
    has_had_file: AtomicBool,
    mapped: Mutex<Weak<Mapped>>,
    paged: Mutex<Weak<Paged>>,
}

/// An engine with a base.
pub(super) struct Stem {
    pub engine: Handler,
    pub base: Arc<Base>,
}

pub(super) struct Base {
    file: ImageFile,
    /// In order. The rest is zero.
    stretches: Vec<Range<usize>>,
    is_mapped: bool,
    spares: Arc<Spares>,
    /// What held the last image that has left them.
    spare_buffer: Mutex<Vec<u8>>,
}

/// A service in its own file.
pub(super) struct Mapped(Arc<Service>, ImageFile);

/// A service that each call writes over its base.
struct Written(Arc<Service>, Arc<Base>);

/// A service whose calls expand what they touch.
struct Touched(Arc<Paged>, Arc<Base>);

/// It lives for as long as a call or a spare slot has it.
struct Paged {
    service: Arc<Service>,
    patch: Patch,
    /// The base has the spare slots, and each call has the base.
    base: Weak<Base>,
}

impl Service {
    pub fn new(needs: Needs, image: &Image) -> Service {
        let (bytes, globals) = (image.pages as usize * PAGE_BYTES as usize, image.globals.clone());
        let small_patch =
            (image.patch.plain_bytes() <= COPIED_BYTES_MAX).then(|| image.patch.copied());
        let (costs, has_had_file, mapped, paged) = Default::default();
        Service { needs, bytes, globals, small_patch, costs, has_had_file, mapped, paged }
    }

    pub fn keeps_image(&self) -> bool {
        self.small_patch.is_some()
    }

    pub fn has_had_file(&self) -> bool {
        self.has_had_file.load(Ordering::Relaxed)
    }

    /// For one call, unless the service must [wake](Service::wake) first.
    pub fn start(self: &Arc<Self>, base: &Arc<Base>) -> Option<Arc<dyn Start>> {
        if let Some(mapped) = lock(&self.mapped).upgrade() {
            return Some(mapped);
        }
        if let Some(patch) = &self.small_patch {
            let is_costly = base.is_mapped && patch.plain_bytes() >= MAPPED_BYTES_MIN;
            self.costs.fetch_add(is_costly.into(), Ordering::Relaxed);
            return Some(Arc::new(Written(self.clone(), base.clone())));
        }
        let paged = lock(&self.paged).upgrade()?;
        self.costs.fetch_add(1, Ordering::Relaxed);
        Some(Arc::new(Touched(paged.clone(), paged.base.upgrade()?)))
    }

    pub async fn wake(self: &Arc<Self>, patch: &Patch, base: &Arc<Base>) -> Result<Arc<dyn Start>> {
        if let Some(start) = self.start(base) {
            return Ok(start);
        }
        self.costs.fetch_add(WAKE_COST, Ordering::Relaxed);
        base.spares.make_room();
        let (buffer, mut turns) = (std::mem::take(&mut *lock(&base.spare_buffer)), Turns::start());
        let patch = patch.in_pieces(buffer, async || turns.give_way().await).await?;
        let paged = Arc::new(Paged { service: self.clone(), patch, base: Arc::downgrade(base) });
        *lock(&self.paged) = Arc::downgrade(&paged);
        Ok(Arc::new(Touched(paged, base.clone())))
    }

    /// Its patch, if it has earned a file.
    pub fn due_for_file(&self) -> Option<Patch> {
        let price = FILE_COST * if self.has_had_file() { AGAIN_FACTOR } else { 1 };
        (self.costs.load(Ordering::Relaxed) >= price).then_some(())?;
        self.small_patch.clone().or_else(|| Some(lock(&self.paged).upgrade()?.patch.clone()))
    }

    /// Calls use the file for as long as it is kept. Blocks.
    pub fn make_file(self: &Arc<Self>, patch: &Patch, base: &Base) -> Result<Arc<Mapped>> {
        let file = base.file_with(patch);
        // If the file is evicted, it must be earned again.
        self.costs.store(0, Ordering::Relaxed);
        self.has_had_file.store(true, Ordering::Relaxed);
        let mapped = Arc::new(Mapped(self.clone(), file?));
        *lock(&self.mapped) = Arc::downgrade(&mapped);
        Ok(mapped)
    }
}

impl Base {
    /// Blocks.
    pub fn new(memory: &BaseMemory) -> Result<Base> {
        let mut file = ImageFile::new(memory.blocks.end())?;
        memory.blocks.copy_to(0, file.contents_mut());
        let (stretches, (spares, spare_buffer)) = (memory.blocks.stretches(), Default::default());
        let is_mapped = stretches.iter().map(Range::len).sum::<usize>() > COPIED_BYTES_MAX;
        Ok(Base { file, stretches, is_mapped, spares, spare_buffer })
    }

    /// With its spare slots.
    pub fn bytes(&self) -> u64 {
        let copies = 1 + if self.is_mapped { SPARE_SLOTS_MAX * SPARE_FACTOR } else { 0 };
        (copies * self.stretches.iter().map(Range::len).sum::<usize>()) as u64
    }

    /// `out` stands for the memory from `start` on. Says whether the base has any data there.
    fn copy_to(&self, start: usize, out: &mut [u8]) -> bool {
        let (first, end) =
            (self.stretches.partition_point(|it| it.end <= start), start + out.len());
        let stretches = &self.stretches[first..self.stretches.partition_point(|it| it.start < end)];
        for stretch in stretches {
            let (from, to) = (stretch.start.max(start), stretch.end.min(end));
            out[from - start..to - start].copy_from_slice(&self.file.contents()[from..to]);
        }
        !stretches.is_empty()
    }

    fn file_with(&self, patch: &Patch) -> Result<ImageFile> {
        let mut file = ImageFile::new(patch.end().max(self.file.contents().len()))?;
        self.copy_to(0, file.contents_mut());
        patch.write(file.contents_mut(), &mut Expander::default())?;
        Ok(file)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the host")
}

impl Mapped {
    pub fn file_bytes(&self) -> usize {
        self.1.contents().len()
    }
}

impl Start for Mapped {
    fn bytes(&self) -> usize {
        self.0.bytes
    }

    fn file(&self) -> Option<&ImageFile> {
        Some(&self.1)
    }

    fn globals(&self) -> &[u32] {
        &self.0.globals
    }
}

impl Start for Written {
    fn bytes(&self) -> usize {
        self.0.bytes
    }

    fn file(&self) -> Option<&ImageFile> {
        self.1.is_mapped.then_some(&self.1.file)
    }

    fn write(&self, memory: &mut [u8]) -> wasmtime::Result<()> {
        let Written(service, base) = self;
        if !base.is_mapped {
            base.copy_to(0, memory);
        }
        let patch = service.small_patch.as_ref().ok_or(Damaged)?;
        Ok(EXPANDER.with_borrow_mut(|expander| patch.write(memory, expander))?)
    }

    fn globals(&self) -> &[u32] {
        &self.0.globals
    }
}

impl Start for Touched {
    fn bytes(&self) -> usize {
        self.0.service.bytes
    }

    fn pieces(&self) -> Option<(Arc<dyn Pieces>, Arc<Spares>)> {
        Some((self.0.clone(), self.1.spares.clone()))
    }

    fn globals(&self) -> &[u32] {
        &self.0.service.globals
    }
}

impl Pieces for Paged {
    fn write(&self, address: usize, piece: &mut Piece, expander: &mut Expander) -> bool {
        piece.fill(0);
        let has_base = self.base.upgrade().expect("the call has it").copy_to(address, piece);
        let written = self.patch.write_piece(address, piece, expander);
        written.expect("it was read back as it was made, and has its checksum") || has_base
    }
}

impl Drop for Paged {
    fn drop(&mut self) {
        if let Some((base, buffer)) = self.base.upgrade().zip(self.patch.take_buffer()) {
            let _older = std::mem::replace(&mut *lock(&base.spare_buffer), buffer);
        }
    }
}

#[cfg(test)]
mod tests;
