//! What is a service's own when it runs: its memory's size, its globals, and how its data differs
//! from a base.
//!
//! The differences stay compressed, in chunks that expand within the CPU's cache. So writing them
//! into a fresh instance needs no copy of the image, and can be interrupted.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::blocks::{BLOCK_BYTES, Block, Blocks};
use crate::{BaseMemory, Damaged, IMAGE_BYTES_MAX, PAGE_BYTES, Split, Whole, decode_front, encode};

const BLOCKS_PER_CHUNK: usize = 1024;
const STEP_BYTES: usize = size_of::<u32>();
/// A block, and the step from the number of the one before it.
const ENTRY_BYTES: usize = BLOCK_BYTES + STEP_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    pub pages: u32,
    pub globals: Vec<u32>,
    pub patch: Patch,
}

impl Image {
    pub fn encode(&self) -> Vec<u8> {
        [&encode(self), &self.patch.compressed[..]].concat()
    }

    /// The patch stays in `bytes`, which saves a wake from copying it.
    pub fn decode(bytes: Bytes) -> Result<Image, Damaged> {
        let (image, rest): (Image, _) = decode_front(&bytes)?;
        Ok(Image { patch: Patch { compressed: bytes.slice_ref(rest), ..image.patch }, ..image })
    }

    /// The base must fit the upload's memory.
    pub fn new(split: &Split, base: &BaseMemory) -> Image {
        assert!(base.pages <= split.pages);
        let patch = Patch::new(&split.memory.changes(&base.blocks));
        Image { pages: split.pages, globals: split.globals.clone(), patch }
    }

    /// For another memory of the upload's engine. It has `pages`, or the base's if those are more, and zeros after `data`.
    pub fn of_memory(
        split: &Split,
        data: &[u8],
        pages: u32,
        base: &BaseMemory,
    ) -> Result<Image, Whole> {
        let pages = pages.max(base.pages);
        if data.len() as u64 > IMAGE_BYTES_MAX.min(u64::from(pages) * PAGE_BYTES)
            || split.pages_max.is_some_and(|most| u64::from(pages) > most)
        {
            return Err(Whole::OutOfBounds);
        }
        let patch = Patch::new(&Blocks::of(vec![(0, data)])?.changes(&base.blocks));
        Ok(Image { pages, globals: split.globals.clone(), patch })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    chunks: Vec<Chunk>,
    /// The address after its last block.
    end: usize,
    /// Each chunk has all its steps, then all its blocks.
    #[serde(skip)]
    compressed: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Chunk {
    blocks: u16,
    place: Range<usize>,
}

impl Patch {
    fn new(changes: &Blocks) -> Patch {
        let (end, changes) = (changes.end(), changes.iter().collect::<Vec<_>>());
        let mut compressed = Vec::new();
        let chunks = changes.chunks(BLOCKS_PER_CHUNK).map(|blocks| {
            let (mut plain, mut last) = (Vec::with_capacity(blocks.len() * ENTRY_BYTES), 0);
            for (number, _) in blocks {
                plain.extend((number - std::mem::replace(&mut last, *number)).to_le_bytes());
            }
            blocks.iter().for_each(|(_, block)| plain.extend_from_slice(*block));
            let start = compressed.len();
            compressed.extend(lz4::block::compress(&plain, None, false).expect("a chunk is small"));
            Chunk { blocks: blocks.len() as u16, place: start..compressed.len() }
        });
        Patch { chunks: chunks.collect(), end, compressed: compressed.into() }
    }

    /// A copy that does not hold on to the bytes from which it was decoded.
    pub fn copied(&self) -> Patch {
        Patch { compressed: Bytes::copy_from_slice(&self.compressed), ..self.clone() }
    }

    pub fn chunks(&self) -> usize {
        self.chunks.len()
    }

    /// The address after its last block.
    pub fn end(&self) -> usize {
        self.end
    }

    pub fn plain_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| usize::from(chunk.blocks) * BLOCK_BYTES).sum()
    }

    /// All that it writes.
    pub fn blocks(&self) -> Result<Blocks, Damaged> {
        let (mut blocks, mut scratch) = (Blocks::default(), Vec::new());
        for chunk in 0..self.chunks() {
            for (number, block) in self.read(chunk, &mut scratch)? {
                let free = blocks.end() / BLOCK_BYTES..IMAGE_BYTES_MAX as usize / BLOCK_BYTES;
                blocks.push(free.contains(&number).then_some(number as u32).ok_or(Damaged)?, block);
            }
        }
        Ok(blocks)
    }

    /// Writes it over a memory that started as the base.
    pub fn write(&self, memory: &mut [u8]) -> Result<(), Damaged> {
        let (places, scratch) = (memory.as_chunks_mut::<BLOCK_BYTES>().0, &mut Vec::new());
        for chunk in 0..self.chunks() {
            for (number, block) in self.read(chunk, scratch)? {
                *places.get_mut(number).ok_or(Damaged)? = *block;
            }
        }
        Ok(())
    }

    /// One chunk's blocks, with their numbers.
    pub fn read<'a>(
        &self,
        chunk: usize,
        scratch: &'a mut Vec<u8>,
    ) -> Result<impl Iterator<Item = (usize, &'a Block)> + use<'a>, Damaged> {
        let Chunk { blocks, place } = self.chunks.get(chunk).ok_or(Damaged)?;
        let compressed = self.compressed.get(place.clone()).ok_or(Damaged)?;
        let count = usize::from(*blocks);
        scratch.resize(count * ENTRY_BYTES, 0);
        let filled =
            lz4::block::decompress_to_buffer(compressed, Some(scratch.len() as i32), scratch);
        if filled.ok() != Some(scratch.len()) {
            return Err(Damaged);
        }
        let (steps, blocks) = scratch.split_at(count * STEP_BYTES);
        let mut number = 0;
        Ok(steps.as_chunks().0.iter().zip(blocks.as_chunks().0).map(move |(step, block)| {
            number += u32::from_le_bytes(*step) as usize;
            (number, block)
        }))
    }
}
