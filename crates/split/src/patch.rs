//! The blocks in which a memory differs from its base.
//!
//! They stay compressed, in one chunk for each piece of the memory. So a host can expand just the
//! pieces that a call touches.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::blocks::{BLOCK_BYTES, Block, Blocks};
use crate::{Damaged, IMAGE_BYTES_MAX};

/// journal/paged-images.md compares sizes and levels.
pub const PIECE_BYTES: usize = 16 << 10;
const ZSTD_LEVEL: i32 = -1;
const STEP_BYTES: usize = size_of::<u32>();
/// A block, and the step from the number of the one before it.
const ENTRY_BYTES: usize = BLOCK_BYTES + STEP_BYTES;
const BLOCKS_PER_CHUNK_MAX: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    chunks: Vec<Chunk>,
    /// The address after its last block.
    end: usize,
    codec: Codec,
    /// Each chunk has all its steps, then all its blocks.
    #[serde(skip)]
    pub(crate) stored: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Chunk {
    /// The number of its first block.
    first: u32,
    blocks: u16,
    place: Range<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Codec {
    Zstd,
    /// Of a [`FirstPatch`].
    Lz4,
    Plain,
}

/// As releases up to 0.3.0 stored it. Its chunks do not tell where they begin.
#[derive(Deserialize)]
pub(crate) struct FirstPatch {
    chunks: Vec<(u16, Range<usize>)>,
    end: usize,
}

impl From<FirstPatch> for Patch {
    fn from(FirstPatch { chunks, end }: FirstPatch) -> Patch {
        let chunks = chunks.into_iter().map(|(blocks, place)| Chunk { first: 0, blocks, place });
        Patch { chunks: chunks.collect(), end, codec: Codec::Lz4, stored: Bytes::new() }
    }
}

/// All the memory that reading a chunk takes.
pub struct Expander {
    plain: Box<[u8]>,
    zstd: Decompressor<'static>,
}

impl Default for Expander {
    fn default() -> Expander {
        let plain = vec![0; BLOCKS_PER_CHUNK_MAX * ENTRY_BYTES].into();
        Expander { plain, zstd: Decompressor::default() }
    }
}

impl Patch {
    pub(crate) fn new(changes: &Blocks) -> Patch {
        let (end, changes) = (changes.end(), changes.iter().collect::<Vec<_>>());
        let mut zstd = Compressor::new(ZSTD_LEVEL).expect("the level is valid");
        let (mut plain, mut stored) = (Vec::new(), Vec::new());
        let piece = |(number, _): &(u32, _)| *number as usize * BLOCK_BYTES / PIECE_BYTES;
        let chunks = changes.chunk_by(|a, b| piece(a) == piece(b)).map(|blocks| {
            let (start, mut last) = (stored.len(), 0);
            plain.clear();
            for (number, _) in blocks {
                plain.extend((number - std::mem::replace(&mut last, *number)).to_le_bytes());
            }
            blocks.iter().for_each(|(_, block)| plain.extend_from_slice(*block));
            stored.extend(zstd.compress(&plain).expect("a chunk is small"));
            Chunk { first: blocks[0].0, blocks: blocks.len() as u16, place: start..stored.len() }
        });
        Patch { chunks: chunks.collect(), end, codec: Codec::Zstd, stored: stored.into() }
    }

    /// A copy that does not hold on to the bytes from which it was decoded.
    pub fn copied(&self) -> Patch {
        Patch { stored: Bytes::copy_from_slice(&self.stored), ..self.clone() }
    }

    /// Such a copy, which also has [pieces](Patch::write_piece). It pauses after each chunk.
    pub async fn in_pieces(
        &self,
        mut buffer: Vec<u8>,
        mut pause: impl AsyncFnMut(),
    ) -> Result<Patch, Damaged> {
        let mut expander = (self.codec == Codec::Lz4).then(Expander::default);
        let (codec, bytes) = match expander {
            Some(_) => (Codec::Plain, self.plain_bytes() / BLOCK_BYTES * ENTRY_BYTES),
            None => (self.codec, self.stored.len()),
        };
        if buffer.capacity() < bytes {
            buffer = Vec::with_capacity(bytes.next_power_of_two());
        }
        buffer.clear();
        let mut chunks = self.chunks.clone();
        for chunk in &mut chunks {
            let start = buffer.len();
            if let Some(expander) = &mut expander {
                buffer.extend_from_slice(self.plain(chunk, expander)?);
                chunk.first = u32::from_le_bytes(*buffer[start..].first_chunk().ok_or(Damaged)?);
            } else {
                buffer.extend_from_slice(self.stored.get(chunk.place.clone()).ok_or(Damaged)?);
            }
            chunk.place = start..buffer.len();
            pause().await;
        }
        Ok(Patch { chunks, end: self.end, codec, stored: buffer.into() })
    }

    /// For the next such copy.
    pub fn take_buffer(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.stored).try_into_mut().ok().map(Vec::from)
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
        let (mut blocks, expander) = (Blocks::default(), &mut Expander::default());
        for chunk in &self.chunks {
            for (number, block) in entries(self.plain(chunk, expander)?) {
                let free = blocks.end() / BLOCK_BYTES..IMAGE_BYTES_MAX as usize / BLOCK_BYTES;
                blocks.push(free.contains(&number).then_some(number as u32).ok_or(Damaged)?, block);
            }
        }
        Ok(blocks)
    }

    /// Writes it over a memory that started as the base.
    pub fn write(&self, memory: &mut [u8], expander: &mut Expander) -> Result<(), Damaged> {
        let places = memory.as_chunks_mut::<BLOCK_BYTES>().0;
        for chunk in &self.chunks {
            for (number, block) in entries(self.plain(chunk, expander)?) {
                *places.get_mut(number).ok_or(Damaged)? = *block;
            }
        }
        Ok(())
    }

    /// The same for the piece at that address. It says whether it wrote anything, and allocates nothing.
    pub fn write_piece(
        &self,
        address: usize,
        piece: &mut [u8; PIECE_BYTES],
        expander: &mut Expander,
    ) -> Result<bool, Damaged> {
        let (start, places) = (address / BLOCK_BYTES, piece.as_chunks_mut::<BLOCK_BYTES>().0);
        let before = |number| self.chunks.partition_point(|it| (it.first as usize) < number);
        // The chunks of a `FirstPatch` reach into later pieces.
        let first = before(start).saturating_sub((self.codec == Codec::Plain).into());
        let mut has_written = false;
        for chunk in &self.chunks[first..before(start + places.len())] {
            for (number, block) in entries(self.plain(chunk, expander)?) {
                if let Some(place) = places.get_mut(number.wrapping_sub(start)) {
                    (*place, has_written) = (*block, true);
                }
            }
        }
        Ok(has_written)
    }

    fn plain<'a>(&'a self, chunk: &Chunk, expander: &'a mut Expander) -> Result<&'a [u8], Damaged> {
        let stored = self.stored.get(chunk.place.clone()).ok_or(Damaged)?;
        let bytes = usize::from(chunk.blocks) * ENTRY_BYTES;
        let plain = expander.plain.get_mut(..bytes).ok_or(Damaged)?;
        let filled = match self.codec {
            Codec::Plain => return Ok(stored),
            Codec::Zstd => expander.zstd.decompress_to_buffer(stored, plain),
            Codec::Lz4 => lz4::block::decompress_to_buffer(stored, Some(bytes as i32), plain),
        };
        (filled.ok() == Some(bytes)).then_some(&*plain).ok_or(Damaged)
    }
}

/// A chunk's blocks, with their numbers.
fn entries(plain: &[u8]) -> impl Iterator<Item = (usize, &Block)> {
    let ((steps, blocks), mut number) = (plain.split_at(plain.len() / ENTRY_BYTES * STEP_BYTES), 0);
    steps.as_chunks().0.iter().zip(blocks.as_chunks().0).map(move |(step, block)| {
        number += u32::from_le_bytes(*step) as usize;
        (number, block)
    })
}
