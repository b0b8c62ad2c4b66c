//! Split services in a cell host: an image of their own, on a base and an engine that they share.
//!
//! An image is expanded once into a file, which the service's instances map. One that differs little
//! from its base is written by each call instead, until that has cost about as much as a file would.
//!
//! Invariant: a file holds its base, but for the blocks that it lists as changed. So it can pass to
//! another service, which writes its own blocks and puts the others back.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use torpor_split::{BLOCK_BYTES, BaseMemory, Damaged, Image, PAGE_BYTES};

use super::turns::Turns;
use crate::engine::{ImageFile, Start};
use crate::guest::Handler;
use crate::parts::Needs;

/// Up to this, a base is copied faster than it is mapped.
const COPIED_BYTES_MAX: usize = 512 << 10;
/// Less is written faster than a cell changes its mapping.
const MAPPED_BYTES_MIN: usize = 32 << 10;
/// Writing this much takes about as long as filling a file. It also bounds one call's write.
const WRITTEN_BYTES_MAX: usize = 1 << 20;
const SPARE_FILES_MAX: usize = 2;
/// A file's size is a multiple of this, or of a part of its image, so that it fits other images too.
const FILE_STEP_BYTES: usize = 2 << 20;
/// What one word of a list of blocks covers.
const SPAN_BYTES: usize = u64::BITS as usize * BLOCK_BYTES;

pub(super) struct Service {
    pub needs: Needs,
    image: Image,
    patch_bytes: usize,
    written_bytes: AtomicUsize,
}

/// An engine with a base.
pub(super) struct Stem {
    pub engine: Handler,
    pub base: Arc<Base>,
}

pub(super) struct Base {
    file: ImageFile,
    /// The rest is zero.
    stretches: Vec<Range<usize>>,
    is_mapped: bool,
    spares: Mutex<Vec<ChangedFile>>,
}

struct ChangedFile {
    file: ImageFile,
    /// A bit for each block.
    changed: Vec<u64>,
}

/// A service with a file of its own.
pub(super) struct Expanded {
    own: Option<ChangedFile>,
    base: Arc<Base>,
    bytes: usize,
    globals: Vec<u32>,
}

/// A service that each call writes over its base.
pub(super) struct Written(pub Arc<Service>, pub Arc<Base>);

impl Service {
    pub fn new(needs: Needs, image: Image) -> Service {
        let patch_bytes = image.patch.plain_bytes();
        Service { needs, image, patch_bytes, written_bytes: AtomicUsize::new(0) }
    }

    /// Otherwise it counts a call that writes the image.
    pub fn needs_file(&self, base: &Base) -> bool {
        if !base.is_mapped || self.patch_bytes < MAPPED_BYTES_MIN {
            return self.patch_bytes > COPIED_BYTES_MAX;
        }
        let written_bytes = self.written_bytes.fetch_add(self.patch_bytes, Ordering::Relaxed);
        written_bytes + self.patch_bytes > WRITTEN_BYTES_MAX
    }

    fn bytes(&self) -> usize {
        self.image.pages as usize * PAGE_BYTES as usize
    }

    pub async fn expand(&self, base: &Arc<Base>) -> Result<Expanded> {
        let (patch, turns) = (&self.image.patch, &mut Turns::start());
        let ChangedFile { mut file, changed: stale } = base.file_for(patch.end(), turns).await?;
        let (mut changed, scratch) = (vec![0_u64; stale.len()], &mut Vec::new());
        let blocks = file.contents_mut().as_chunks_mut::<BLOCK_BYTES>().0;
        for chunk in 0..patch.chunks() {
            for (number, block) in patch.read(chunk, scratch)? {
                *blocks.get_mut(number).ok_or(Damaged)? = *block;
                changed[number / 64] |= 1 << (number % 64);
            }
            turns.give_way().await;
        }
        let originals = base.file.contents().as_chunks().0;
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
        let (own, globals) = (Some(ChangedFile { file, changed }), self.image.globals.clone());
        Ok(Expanded { own, base: base.clone(), bytes: self.bytes(), globals })
    }
}

impl Base {
    /// Blocks.
    pub fn new(memory: &BaseMemory) -> Result<Base> {
        let mut file = ImageFile::new(memory.blocks.end())?;
        memory.blocks.copy_to(0, file.contents_mut());
        let stretches = memory.blocks.stretches();
        let is_mapped = stretches.iter().map(Range::len).sum::<usize>() > COPIED_BYTES_MAX;
        Ok(Base { file, stretches, is_mapped, spares: Mutex::default() })
    }

    /// With its spare files.
    pub fn bytes(&self) -> u64 {
        let spares = if self.is_mapped { SPARE_FILES_MAX } else { 0 };
        let own_bytes: usize = self.stretches.iter().map(Range::len).sum();
        (own_bytes + spares * self.spare_bytes_max()) as u64
    }

    fn spare_bytes_max(&self) -> usize {
        (self.file.contents().len() + 2 * FILE_STEP_BYTES).next_multiple_of(FILE_STEP_BYTES)
    }

    async fn file_for(&self, bytes: usize, turns: &mut Turns) -> Result<ChangedFile> {
        let bytes = bytes.max(self.file.contents().len());
        let fits = |spare: &mut ChangedFile| spare.file.contents().len() >= bytes;
        if let Some(spare) = self.spares().extract_if(.., fits).next() {
            return Ok(spare);
        }
        let mut file = ImageFile::new(bytes.next_multiple_of(FILE_STEP_BYTES))?;
        for start in self.stretches.iter().flat_map(|it| it.clone().step_by(SPAN_BYTES)) {
            let span = start..start + SPAN_BYTES;
            file.contents_mut()[span.clone()].copy_from_slice(&self.file.contents()[span]);
            turns.give_way().await;
        }
        Ok(ChangedFile { changed: vec![0; file.contents().len() / SPAN_BYTES], file })
    }

    /// The newest first.
    fn spares(&self) -> MutexGuard<'_, Vec<ChangedFile>> {
        self.spares.lock().expect("a panic ends the host")
    }
}

impl Expanded {
    pub fn file_bytes(&self) -> usize {
        self.file().map_or(0, |file| file.contents().len())
    }
}

impl Drop for Expanded {
    fn drop(&mut self) {
        if self.base.is_mapped && self.file_bytes() <= self.base.spare_bytes_max() {
            let mut spares = self.base.spares();
            spares.splice(..0, self.own.take());
            let _oldest = (spares.len() > SPARE_FILES_MAX).then(|| spares.pop());
            drop(spares);
        }
    }
}

impl Start for Expanded {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn file(&self) -> Option<&ImageFile> {
        self.own.as_ref().map(|own| &own.file)
    }

    fn write(&self, _: &mut [u8]) -> wasmtime::Result<()> {
        Ok(())
    }

    fn globals(&self) -> &[u32] {
        &self.globals
    }
}

impl Start for Written {
    fn bytes(&self) -> usize {
        self.0.bytes()
    }

    fn file(&self) -> Option<&ImageFile> {
        self.1.is_mapped.then_some(&self.1.file)
    }

    fn write(&self, memory: &mut [u8]) -> wasmtime::Result<()> {
        let Written(service, base) = self;
        for stretch in base.stretches.iter().filter(|_| !base.is_mapped) {
            let place = memory.get_mut(stretch.clone()).ok_or(Damaged)?;
            place.copy_from_slice(&base.file.contents()[stretch.clone()]);
        }
        Ok(service.image.patch.write(memory)?)
    }

    fn globals(&self) -> &[u32] {
        &self.0.image.globals
    }
}

#[cfg(test)]
mod tests;
