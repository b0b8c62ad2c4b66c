//! Split services in a cell host: an image of their own, on a base and an engine that they share.
//!
//! A wake expands the image into one of its base's spare files, which instances map. Later calls
//! use that file until another service takes it. An image that differs little from its base is written
//! by each call instead. Once either has cost about as much as a fresh file, the service may get its own.

mod overlay;
mod spares;

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use anyhow::Result;
use torpor_model::Digest;
use torpor_split::{BaseMemory, Damaged, Image, PAGE_BYTES, Patch};

use self::overlay::Overlay;
pub(super) use self::spares::SpareRoom;
use self::spares::Spares;
use crate::engine::{ImageFile, Start};
use crate::guest::Handler;
use crate::parts::Needs;

/// Up to this, a base or a patch is copied faster than it is mapped.
const COPIED_BYTES_MAX: usize = 512 << 10;
/// Less is written faster than a cell changes its mapping.
const MAPPED_BYTES_MIN: usize = 32 << 10;
/// A fresh file with its slot costs about as much as this many expansions, or as this many calls that
/// write a patch.
pub(super) const EXPANSIONS_PER_FILE: u32 = 3;
const WRITES_PER_FILE: u32 = 8;

/// About what a file weighs beside twice its patch.
const FILE_BYTES_BEYOND: usize = 2 << 20;

pub(super) struct Service {
    pub needs: Needs,
    /// The digest of its record's header.
    pub record: Digest,
    bytes: usize,
    globals: Vec<u32>,
    /// A large one is read again, which costs less than the fresh memory to keep it.
    pub small_patch: Option<Patch>,
    /// The work that its own file saves a call, in bytes that could be expanded instead.
    pub saving: u64,
    /// What its own file weighed, or else a guess.
    weight: AtomicUsize,
    in_use: Mutex<Weak<Expanded>>,
}

/// An engine with a base.
pub(super) struct Stem {
    pub engine: Handler,
    pub base: Arc<Base>,
}

pub(super) struct Base {
    file: Arc<ImageFile>,
    /// The rest is zero.
    stretches: Vec<Range<usize>>,
    is_mapped: bool,
    /// No service on it has less memory.
    memory_bytes: usize,
    spares: Spares,
}

/// A service in a file.
pub(super) struct Expanded {
    own: Option<Overlay>,
    /// Whether the file goes back to the base when this is dropped.
    is_spare: bool,
    pub service: Arc<Service>,
    pub base: Arc<Base>,
}

/// A service that each call writes over its base.
struct Written(Arc<Service>, Arc<Base>);

impl Service {
    pub fn new(record: Digest, needs: Needs, image: &Image) -> Service {
        let (bytes, globals) = (image.pages as usize * PAGE_BYTES as usize, image.globals.clone());
        let patch_bytes = image.patch.plain_bytes();
        let small_patch = (patch_bytes <= COPIED_BYTES_MAX).then(|| image.patch.copied());
        // A wake also reads and checks it, and puts back what its spare held.
        let saving = if small_patch.is_some() { patch_bytes } else { 2 * patch_bytes } as u64;
        // Few of a patch's pages are full, and calls write to others.
        let weight = AtomicUsize::new(2 * patch_bytes + FILE_BYTES_BEYOND);
        Service {
            needs,
            record,
            bytes,
            globals,
            small_patch,
            saving,
            weight,
            in_use: Mutex::default(),
        }
    }

    /// For one call, unless the image must be expanded first.
    pub fn start(self: &Arc<Self>, base: &Arc<Base>) -> Option<Arc<dyn Start>> {
        if let Some(expanded) = lock(&self.in_use).upgrade() {
            return Some(expanded);
        }
        if self.small_patch.is_some() {
            return Some(Arc::new(Written(self.clone(), base.clone())));
        }
        let left = base.spares.take(Some(self.record))?;
        Some(self.with_file(left, true, base))
    }

    /// After how many calls without one its own file is worth making, if ever.
    pub fn calls_per_file(&self, base: &Base) -> Option<u32> {
        let Some(patch) = &self.small_patch else { return Some(EXPANSIONS_PER_FILE) };
        (base.is_mapped && patch.plain_bytes() >= MAPPED_BYTES_MIN).then_some(WRITES_PER_FILE)
    }

    pub fn file_weight(&self) -> u64 {
        self.weight.load(Ordering::Relaxed) as u64
    }

    pub async fn expand(
        self: &Arc<Self>,
        patch: &Patch,
        base: &Arc<Base>,
    ) -> Result<Arc<Expanded>> {
        let spare =
            base.spares.take(None).map_or_else(|| base.spares.make(base, patch.end()), Ok)?;
        Ok(self.with_file(spare.holding(patch, base).await?, true, base))
    }

    /// It leaves the spares to the wakes.
    pub async fn expand_afresh(
        self: &Arc<Self>,
        patch: &Patch,
        base: &Arc<Base>,
    ) -> Result<Arc<Expanded>> {
        let own = Overlay::new(base, patch.end())?.holding(patch, base).await?;
        Ok(self.with_file(own, false, base))
    }

    fn with_file(
        self: &Arc<Self>,
        own: Overlay,
        is_spare: bool,
        base: &Arc<Base>,
    ) -> Arc<Expanded> {
        let (service, base) = (self.clone(), base.clone());
        let expanded = Arc::new(Expanded { own: Some(own), is_spare, service, base });
        *lock(&self.in_use) = Arc::downgrade(&expanded);
        expanded
    }
}

impl Base {
    /// Blocks.
    pub fn new(memory: &BaseMemory, spare_room: Arc<SpareRoom>) -> Result<Base> {
        let bytes = memory.blocks.end().max(1).next_multiple_of(PAGE_BYTES as usize);
        let mut file = ImageFile::new(bytes, None)?;
        memory.blocks.copy_to(0, file.own_mut());
        let stretches = memory.blocks.stretches();
        let is_mapped = stretches.iter().map(Range::len).sum::<usize>() > COPIED_BYTES_MAX;
        let memory_bytes = memory.pages as usize * PAGE_BYTES as usize;
        let spares = Spares::new(spare_room);
        Ok(Base { file: Arc::new(file), stretches, is_mapped, memory_bytes, spares })
    }

    /// Without its spares.
    pub fn bytes(&self) -> u64 {
        self.stretches.iter().map(Range::len).sum::<usize>() as u64
    }

    pub fn is_stocked(&self) -> bool {
        !self.is_mapped || self.spares.are_stocked()
    }

    /// It has the pages that an image `like` this needs. With none to go by it has all, if there is ample
    /// room for that. Blocks.
    pub async fn add_spare(&self, like: Option<&Patch>) -> Result<()> {
        let spare = match like {
            Some(patch) => self.spares.make(self, patch.end())?.holding(patch, self).await?,
            None if !self.spares.have_ample_room(self.memory_bytes) => return Ok(()),
            None => self.spares.make(self, self.memory_bytes)?.with_all_pages(self),
        };
        self.spares.keep(spare, None);
        Ok(())
    }

    /// One round of ageing. Takes out those that wakes no longer need, and those that have held one image for so many
    /// whole `rounds`.
    pub fn age_spares(&self, rounds: u8) -> Option<impl Send + use<>> {
        self.spares.age(rounds)
    }

    pub fn has_idle_spare(&self) -> bool {
        self.spares.has_idle()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the host")
}

impl Expanded {
    /// Its service remembers that.
    pub fn weigh(&self) -> u64 {
        let weight = self.file().map_or(0, ImageFile::weight);
        self.service.weight.store(weight, Ordering::Relaxed);
        weight as u64
    }
}

impl Drop for Expanded {
    fn drop(&mut self) {
        if let Some(spare) = self.own.take().filter(|_| self.is_spare && self.base.is_mapped) {
            self.base.spares.keep(spare, Some(self.service.record));
        }
    }
}

impl Start for Expanded {
    fn bytes(&self) -> usize {
        self.service.bytes
    }

    fn file(&self) -> Option<&ImageFile> {
        self.own.as_ref().map(Overlay::file)
    }

    fn write(&self, _: &mut [u8]) -> wasmtime::Result<()> {
        Ok(())
    }

    fn globals(&self) -> &[u32] {
        &self.service.globals
    }
}

impl Start for Written {
    fn bytes(&self) -> usize {
        self.0.bytes
    }

    fn file(&self) -> Option<&ImageFile> {
        self.1.is_mapped.then_some(&*self.1.file)
    }

    fn write(&self, memory: &mut [u8]) -> wasmtime::Result<()> {
        let Written(service, base) = self;
        for stretch in base.stretches.iter().filter(|_| !base.is_mapped) {
            let place = memory.get_mut(stretch.clone()).ok_or(Damaged)?;
            place.copy_from_slice(&base.file.own()[stretch.clone()]);
        }
        Ok(service.small_patch.as_ref().ok_or(Damaged)?.write(memory)?)
    }

    fn globals(&self) -> &[u32] {
        &self.0.globals
    }
}

#[cfg(test)]
mod tests;
