//! A file with one service's image, which has pages of its own only where it differs from its base.
//!
//! Invariant: instances see the base, but for the blocks that are listed as changed. So the file can pass to
//! another service, which writes its own blocks and puts the others back.

use std::cmp::Reverse;
use std::ops::Range;

use anyhow::Result;
use torpor_split::{BLOCK_BYTES, Damaged, Patch};

use super::Base;
use super::spares::Charge;
use crate::engine::ImageFile;
use crate::host::turns::Turns;

/// WebAssembly's, which is a multiple of any host's.
const PAGE_BYTES: usize = torpor_split::PAGE_BYTES as usize;
const BLOCKS_PER_PAGE: usize = PAGE_BYTES / BLOCK_BYTES;
/// A file grows by this much in a turn.
const STEP_BYTES: usize = 512 << 10;

pub(super) struct Overlay {
    file: ImageFile,
    /// For each page, whether it has been copied from the base.
    is_own: Vec<bool>,
    /// A bit for each block.
    changed: Vec<u64>,
    /// Only a spare has one.
    pub charge: Option<Charge>,
}

impl Overlay {
    /// It is of no use until it holds a patch, which ends at about `bytes`.
    pub fn new(base: &Base, bytes: usize) -> Result<Overlay> {
        let bytes = bytes.max(base.file.bytes()).next_multiple_of(PAGE_BYTES);
        let file = ImageFile::new(bytes, Some(base.file.clone()))?;
        Ok(Overlay {
            file,
            is_own: vec![false; bytes / PAGE_BYTES],
            changed: Vec::new(),
            charge: None,
        })
    }

    pub fn file(&self) -> &ImageFile {
        &self.file
    }

    pub fn has_image(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Blocks.
    pub fn with_all_pages(mut self, base: &Base) -> Overlay {
        (0..self.is_own.len()).for_each(|page| self.copy_page(page, base));
        self
    }

    pub async fn holding(mut self, patch: &Patch, base: &Base) -> Result<Overlay> {
        let mut turns = Turns::start();
        while self.file.bytes() < patch.end() {
            self.file = self.file.grown_by(STEP_BYTES)?;
            turns.give_way().await;
        }
        self.is_own.resize(self.file.bytes() / PAGE_BYTES, true);
        let (mut changed, scratch) =
            (vec![0_u64; self.file.bytes() / BLOCK_BYTES / 64], &mut Vec::new());
        for chunk in 0..patch.chunks() {
            let mut blocks = patch.read(chunk, scratch)?.peekable();
            while let Some(page) = blocks.peek().map(|(number, _)| number / BLOCKS_PER_PAGE) {
                if !*self.is_own.get(page).ok_or(Damaged)? {
                    self.copy_page(page, base);
                    turns.give_way().await;
                }
                let places = self.file.own_mut().as_chunks_mut::<BLOCK_BYTES>().0;
                while let Some((number, block)) =
                    blocks.next_if(|it| it.0 / BLOCKS_PER_PAGE == page)
                {
                    places[number] = *block;
                    changed[number / 64] |= 1 << (number % 64);
                }
            }
            turns.give_way().await;
        }
        let stale = std::mem::replace(&mut self.changed, changed);
        self.put_back(&stale, base, &mut turns).await;
        self.share_longest_runs(base, &mut turns).await;
        Ok(self)
    }

    fn copy_page(&mut self, page: usize, base: &Base) {
        let bytes = page * PAGE_BYTES..(page + 1) * PAGE_BYTES;
        self.file.populate(bytes.clone());
        let first = base.stretches.partition_point(|it| it.end <= bytes.start);
        for stretch in base.stretches[first..].iter().take_while(|it| it.start < bytes.end) {
            let part = stretch.start.max(bytes.start)..stretch.end.min(bytes.end);
            self.file.own_mut()[part.clone()].copy_from_slice(&base.file.own()[part]);
        }
        self.is_own[page] = true;
    }

    /// Gives the base's contents to those of the `stale` blocks that are no longer changed.
    async fn put_back(&mut self, stale: &[u64], base: &Base, turns: &mut Turns) {
        let (blocks, originals) =
            (self.file.own_mut().as_chunks_mut().0, base.file.own().as_chunks().0);
        for (word, (stale, changed)) in stale.iter().zip(&self.changed).enumerate() {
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
    }

    /// The other pages are copied.
    async fn share_longest_runs(&mut self, base: &Base, turns: &mut Turns) {
        let (mut runs, mut end) = (Vec::<Range<usize>>::new(), 0);
        for alike in self.is_own.chunk_by(PartialEq::eq) {
            end += alike.len();
            runs.extend((!alike[0]).then_some(end - alike.len()..end));
        }
        runs.sort_by_key(|run| Reverse(run.len()));
        let shared = if base.is_mapped { ImageFile::SHARED_RUNS_MAX } else { 0 };
        let others = runs.split_off(shared.min(runs.len())).into_iter().flatten();
        for page in others.filter(|page| page * PAGE_BYTES < base.file.bytes()) {
            self.copy_page(page, base);
            turns.give_way().await;
        }
        runs.sort_by_key(|run| run.start);
        self.file.share(runs.iter().map(|it| it.start * PAGE_BYTES..it.end * PAGE_BYTES).collect());
    }
}
