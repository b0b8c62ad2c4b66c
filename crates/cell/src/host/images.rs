//! Split services in a cell host: an image of their own, on a base and an engine that they share.
//!
//! A wake expands the image into one of its base's few spare files, which instances map. Later calls
//! use that file until another service takes it. An image that differs little from its base is written
//! by each call instead. Once either has cost about as much as a fresh file, the service gets its own.
//! That shares with the base the longest run of pages that the image leaves alone: an engine's constants.
//!
//! Invariant: a file holds its base, but for the blocks that it lists as changed. So it can pass to
//! another service, which writes its own blocks and puts the others back.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use anyhow::Result;
use torpor_model::Digest;
use torpor_split::{BLOCK_BYTES, BaseMemory, Damaged, Image, PAGE_BYTES, Patch};

use super::turns::Turns;
use crate::engine::{ImageFile, Start};
use crate::guest::Handler;
use crate::parts::Needs;

/// Up to this, a base or a patch is copied faster than it is mapped.
const COPIED_BYTES_MAX: usize = 512 << 10;
/// Less is written faster than a cell changes its mapping.
const MAPPED_BYTES_MIN: usize = 32 << 10;
/// A fresh file, with its first slot and its room in the cache, costs about as much as this many
/// expansions, or as this many calls that write a patch.
const EXPANSIONS_MAX: usize = 8;
const WRITES_MAX: usize = 64;
/// After an eviction it takes this many times as many, since the cache is full.
const AGAIN_FACTOR: usize = 4;
const SPARE_FILES_MAX: usize = 3;
/// A file's size is a multiple of this, and it grows by this much in a turn.
const FILE_STEP_BYTES: usize = 512 << 10;
/// No larger file is kept as a spare.
const SPARE_BYTES_MAX: usize = 40 << 20;
/// What one word of a list of blocks covers.
const SPAN_BYTES: usize = u64::BITS as usize * BLOCK_BYTES;

pub(super) struct Service {
    pub needs: Needs,
    name: Digest,
    bytes: usize,
    globals: Vec<u32>,
    /// A large one is read again, which costs less than the fresh memory to keep it.
    pub small_patch: Option<Patch>,
    /// Expansions or writes, since it last earned a file.
    costs: AtomicUsize,
    has_had_file: AtomicBool,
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
    spares: Mutex<Vec<ChangedFile>>,
    files_made: AtomicUsize,
}

struct ChangedFile {
    file: ImageFile,
    /// A bit for each block.
    changed: Vec<u64>,
    /// Whose image it holds.
    service: Option<Digest>,
}

/// A service in a file, which can become a spare when this is dropped.
pub(super) struct Expanded {
    own: Option<ChangedFile>,
    service: Arc<Service>,
    base: Arc<Base>,
}

/// A service that each call writes over its base.
struct Written(Arc<Service>, Arc<Base>);

impl Service {
    pub fn new(name: Digest, needs: Needs, image: &Image) -> Service {
        let (bytes, globals) = (image.pages as usize * PAGE_BYTES as usize, image.globals.clone());
        let small_patch =
            (image.patch.plain_bytes() <= COPIED_BYTES_MAX).then(|| image.patch.copied());
        let (costs, has_had_file, in_use) = Default::default();
        Service { needs, name, bytes, globals, small_patch, costs, has_had_file, in_use }
    }

    /// For one call, unless the image must be expanded first.
    pub fn start(self: &Arc<Self>, base: &Arc<Base>) -> Option<Arc<dyn Start>> {
        if let Some(expanded) = lock(&self.in_use).upgrade() {
            return Some(expanded);
        }
        if let Some(patch) = &self.small_patch {
            let is_costly = base.is_mapped && patch.plain_bytes() >= MAPPED_BYTES_MIN;
            self.costs.fetch_add(is_costly.into(), Ordering::Relaxed);
            return Some(Arc::new(Written(self.clone(), base.clone())));
        }
        let left = base.take_spare(|it| it.service == Some(self.name))?;
        Some(self.with_file(left, base))
    }

    pub fn has_earned_file(&self) -> bool {
        let costs_max = if self.small_patch.is_some() { WRITES_MAX } else { EXPANSIONS_MAX };
        self.costs.load(Ordering::Relaxed)
            >= costs_max * if self.has_had_file() { AGAIN_FACTOR } else { 1 }
    }

    pub fn has_had_file(&self) -> bool {
        self.has_had_file.load(Ordering::Relaxed)
    }

    pub async fn expand(
        self: &Arc<Self>,
        patch: &Patch,
        base: &Arc<Base>,
    ) -> Result<Arc<Expanded>> {
        self.costs.fetch_add(1, Ordering::Relaxed);
        let file = match base.take_spare(|_| patch.end() <= SPARE_BYTES_MAX) {
            Some(spare) => spare.grown_to(patch.end()).await?,
            None => base.fresh_file(patch.end(), 0..0).await?,
        };
        Ok(self.with_file(base.fill(file, patch).await?, base))
    }

    /// It leaves the spares to the wakes.
    pub async fn expand_afresh(
        self: &Arc<Self>,
        patch: &Patch,
        base: &Arc<Base>,
    ) -> Result<Arc<Expanded>> {
        let file = base.own_file(patch).await;
        // If the file is evicted, it must be earned again.
        self.costs.store(0, Ordering::Relaxed);
        self.has_had_file.store(true, Ordering::Relaxed);
        Ok(self.with_file(file?, base))
    }

    fn with_file(self: &Arc<Self>, file: ChangedFile, base: &Arc<Base>) -> Arc<Expanded> {
        let expanded = Arc::new(Expanded {
            own: Some(ChangedFile { service: Some(self.name), ..file }),
            service: self.clone(),
            base: base.clone(),
        });
        *lock(&self.in_use) = Arc::downgrade(&expanded);
        expanded
    }
}

impl Base {
    /// Blocks.
    pub fn new(memory: &BaseMemory) -> Result<Base> {
        let mut file = ImageFile::new(memory.blocks.end())?;
        memory.blocks.copy_to(0, file.contents_mut());
        let stretches = memory.blocks.stretches();
        let is_mapped = stretches.iter().map(Range::len).sum::<usize>() > COPIED_BYTES_MAX;
        let memory_bytes = memory.pages as usize * PAGE_BYTES as usize;
        Ok(Base {
            file: Arc::new(file),
            stretches,
            is_mapped,
            memory_bytes,
            spares: Mutex::default(),
            files_made: 0.into(),
        })
    }

    /// With spare files of its own size.
    pub fn bytes(&self) -> u64 {
        let spares = if self.is_mapped { SPARE_FILES_MAX } else { 0 };
        let own_bytes: usize = self.stretches.iter().map(Range::len).sum();
        (own_bytes + spares * self.memory_bytes.min(SPARE_BYTES_MAX)) as u64
    }

    /// Whether it has been given all its spares. With those, a few wakes can pass between two calls.
    pub fn is_stocked(&self) -> bool {
        !self.is_mapped || self.files_made.load(Ordering::Relaxed) >= SPARE_FILES_MAX
    }

    /// It has all its pages, for an image that ends at `bytes` or for the smallest. Blocks.
    pub async fn add_spare(&self, bytes: usize) -> Result<()> {
        let bytes = bytes.max(self.memory_bytes).min(SPARE_BYTES_MAX);
        let mut spare = self.fresh_file(bytes, 0..0).await?;
        spare.file.populate();
        let mut spares = lock(&self.spares);
        if spares.len() < SPARE_FILES_MAX && spare.file.contents().len() <= SPARE_BYTES_MAX {
            spares.insert(0, spare);
        }
        Ok(())
    }

    async fn own_file(&self, patch: &Patch) -> Result<ChangedFile> {
        let shared = if self.is_mapped { self.longest_unchanged(patch)? } else { 0..0 };
        let own = self.fill(self.fresh_file(patch.end(), shared.clone()).await?, patch).await?;
        Ok(ChangedFile { file: own.file.sharing(&self.file, shared)?, ..own })
    }

    /// In WebAssembly's pages, which are a multiple of any host's. Blocks.
    fn longest_unchanged(&self, patch: &Patch) -> Result<Range<usize>> {
        let (page_bytes, scratch) = (PAGE_BYTES as usize, &mut Vec::new());
        let pages = self.file.contents().len() / page_bytes;
        let mut changed = BTreeSet::from([pages]);
        for chunk in 0..patch.chunks() {
            let blocks = patch.read(chunk, scratch)?;
            changed.extend(blocks.map(|(number, _)| pages.min(number * BLOCK_BYTES / page_bytes)));
        }
        let starts = std::iter::once(0).chain(changed.iter().map(|page| page + 1));
        let runs = starts.zip(&changed).map(|(start, end)| start * page_bytes..end * page_bytes);
        Ok(runs.max_by_key(Range::len).unwrap_or_default())
    }

    async fn fill(&self, file: ChangedFile, patch: &Patch) -> Result<ChangedFile> {
        let (ChangedFile { mut file, changed: stale, .. }, mut turns) = (file, Turns::start());
        let (mut changed, scratch) = (vec![0_u64; stale.len()], &mut Vec::new());
        let blocks = file.contents_mut().as_chunks_mut::<BLOCK_BYTES>().0;
        for chunk in 0..patch.chunks() {
            for (number, block) in patch.read(chunk, scratch)? {
                *blocks.get_mut(number).ok_or(Damaged)? = *block;
                changed[number / 64] |= 1 << (number % 64);
            }
            turns.give_way().await;
        }
        let originals = self.file.contents().as_chunks().0;
        for (word, (stale, changed)) in stale.iter().zip(&changed).enumerate() {
            let mut left = stale & !changed;
            while left != 0 {
                let number = word * 64 + left.trailing_zeros() as usize;
                blocks[number] = *originals.get(number).unwrap_or(&[0; BLOCK_BYTES]);
                left &= left - 1;
            }
            if word % 64 == 0 {
                turns.give_way().await;
            }
        }
        Ok(ChangedFile { file, changed, service: None })
    }

    /// The one that has been idle for longest.
    fn take_spare(&self, fits: impl Fn(&mut ChangedFile) -> bool) -> Option<ChangedFile> {
        lock(&self.spares).extract_if(.., fits).next()
    }

    /// A copy of the base, but for the pages that are `left_out`.
    async fn fresh_file(&self, bytes: usize, left_out: Range<usize>) -> Result<ChangedFile> {
        self.files_made.fetch_add(1, Ordering::Relaxed);
        let (bytes, mut turns) = (bytes.max(self.file.contents().len()), Turns::start());
        let mut file = ImageFile::new(bytes.next_multiple_of(FILE_STEP_BYTES))?;
        let starts = self.stretches.iter().flat_map(|it| it.clone().step_by(SPAN_BYTES));
        for start in starts.filter(|it| !left_out.contains(it)) {
            let span = start..start + SPAN_BYTES;
            file.contents_mut()[span.clone()].copy_from_slice(&self.file.contents()[span]);
            turns.give_way().await;
        }
        let changed = vec![0; file.contents().len() / SPAN_BYTES];
        Ok(ChangedFile { file, changed, service: None })
    }
}

impl ChangedFile {
    async fn grown_to(mut self, bytes: usize) -> Result<ChangedFile> {
        let mut turns = Turns::start();
        while self.file.contents().len() < bytes {
            self.file = self.file.grown_by(FILE_STEP_BYTES)?;
            turns.give_way().await;
        }
        self.changed.resize(self.file.contents().len() / SPAN_BYTES, 0);
        Ok(self)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the host")
}

impl Expanded {
    pub fn file_bytes(&self) -> usize {
        self.file().map_or(0, ImageFile::own_bytes)
    }
}

impl Drop for Expanded {
    fn drop(&mut self) {
        let is_writable = self.file().is_some_and(|file| !file.shares());
        if self.base.is_mapped && is_writable && self.file_bytes() <= SPARE_BYTES_MAX {
            let mut spares = lock(&self.base.spares);
            spares.extend(self.own.take());
            let _oldest = (spares.len() > SPARE_FILES_MAX).then(|| spares.remove(0));
            drop(spares);
        }
    }
}

impl Start for Expanded {
    fn bytes(&self) -> usize {
        self.service.bytes
    }

    fn file(&self) -> Option<&ImageFile> {
        self.own.as_ref().map(|own| &own.file)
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
            place.copy_from_slice(&base.file.contents()[stretch.clone()]);
        }
        Ok(service.small_patch.as_ref().ok_or(Damaged)?.write(memory)?)
    }

    fn globals(&self) -> &[u32] {
        &self.0.globals
    }
}

#[cfg(test)]
mod tests;
