//! The contents of a memory, as small aligned blocks in order of address. What is absent is zero.
//!
//! Two snapshots of one interpreter differ in over half their pages, but in a third of their blocks.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Damaged, IMAGE_BYTES_MAX, Whole};

/// A page of the host's memory.
pub(crate) const STEP_BYTES: usize = 4096;
pub const BLOCK_BYTES: usize = 64;
pub(crate) type Block = [u8; BLOCK_BYTES];
const ZEROS: Block = [0; BLOCK_BYTES];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Packed", into = "Packed")]
pub struct Blocks {
    numbers: Vec<u32>,
    contents: Vec<Block>,
}

impl Blocks {
    /// Overlap is refused, since the bytes that it hides could not be read back.
    pub(crate) fn of(mut segments: Vec<(u32, &[u8])>) -> Result<Blocks, Whole> {
        segments.retain(|(_, bytes)| !bytes.is_empty());
        segments.sort_by_key(|(address, _)| *address);
        let (mut blocks, mut end) = (Blocks::default(), 0);
        for (address, mut bytes) in segments {
            if (address as usize) < end {
                return Err(Whole::Overlap);
            }
            end = address as usize;
            while !bytes.is_empty() {
                let (number, offset) = ((end / BLOCK_BYTES) as u32, end % BLOCK_BYTES);
                let (now, later) = bytes.split_at(bytes.len().min(BLOCK_BYTES - offset));
                if blocks.numbers.last() != Some(&number) {
                    blocks.push(number, &ZEROS);
                }
                let last = blocks.contents.last_mut().expect("it was just made");
                last[offset..][..now.len()].copy_from_slice(now);
                (bytes, end) = (later, end + now.len());
            }
        }
        Ok(blocks)
    }

    pub fn bytes(&self) -> usize {
        self.contents.len() * BLOCK_BYTES
    }

    /// How many of a host's pages have any of these blocks.
    pub(crate) fn pages_touched(&self) -> usize {
        let page = |number: &u32| *number as usize * BLOCK_BYTES / STEP_BYTES;
        self.numbers.chunk_by(|a, b| page(a) == page(b)).count()
    }

    /// The address after the last block.
    pub fn end(&self) -> usize {
        self.numbers.last().map_or(0, |last| *last as usize + 1) * BLOCK_BYTES
    }

    /// The runs of a host's pages that have any of these blocks.
    pub fn stretches(&self) -> Vec<Range<usize>> {
        let page = |number: &u32| *number as usize * BLOCK_BYTES / STEP_BYTES;
        let runs = self.numbers.chunk_by(|a, b| page(b) - page(a) <= 1);
        runs.map(|run| page(&run[0]) * STEP_BYTES..(page(&run[run.len() - 1]) + 1) * STEP_BYTES)
            .collect()
    }

    /// Writes the blocks that lie there over `out`, which stands for the memory from `start` on.
    pub fn copy_to(&self, start: usize, out: &mut [u8]) {
        let first = self.numbers.partition_point(|it| (*it as usize) < start / BLOCK_BYTES);
        let end = start.saturating_add(out.len());
        for (number, block) in self.numbers[first..].iter().zip(&self.contents[first..]) {
            let address = *number as usize * BLOCK_BYTES;
            let (from, to) = (address.max(start), end.min(address + BLOCK_BYTES));
            if from >= to {
                return;
            }
            out[from - start..to - start].copy_from_slice(&block[from - address..to - address]);
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (u32, &Block)> {
        self.numbers.iter().copied().zip(&self.contents)
    }

    /// The blocks that both have.
    pub(crate) fn common(&self, other: &Blocks) -> Blocks {
        self.select(other, |ours, theirs| ours == theirs && *ours != ZEROS)
    }

    /// What must be written over `base` to get this memory, with zeros where only `base` has data.
    pub(crate) fn changes(&self, base: &Blocks) -> Blocks {
        self.select(base, |ours, theirs| ours != theirs)
    }

    fn select(&self, other: &Blocks, wanted: impl Fn(&Block, &Block) -> bool) -> Blocks {
        let (mut ours, mut theirs) = (self.iter().peekable(), other.iter().peekable());
        let mut selected = Blocks::default();
        while let Some(number) = ours.peek().into_iter().chain(theirs.peek()).map(|it| it.0).min() {
            let [our, their] = [&mut ours, &mut theirs]
                .map(|side| side.next_if(|it| it.0 == number).map_or(&ZEROS, |it| it.1));
            if wanted(our, their) {
                selected.push(number, our);
            }
        }
        selected
    }

    /// It must come after all others.
    pub(crate) fn push(&mut self, number: u32, block: &Block) {
        self.numbers.push(number);
        self.contents.push(*block);
    }
}

/// Gaps compress far better than numbers do.
#[derive(Serialize, Deserialize)]
struct Packed {
    gaps: Vec<u32>,
    contents: Bytes,
}

impl From<Blocks> for Packed {
    fn from(blocks: Blocks) -> Packed {
        let mut next = 0;
        let gaps = blocks.numbers.iter().map(|it| it - std::mem::replace(&mut next, it + 1));
        Packed { gaps: gaps.collect(), contents: blocks.contents.into_flattened().into() }
    }
}

impl TryFrom<Packed> for Blocks {
    type Error = Damaged;

    fn try_from(packed: Packed) -> Result<Blocks, Damaged> {
        let (contents, mut next) = (packed.contents.as_chunks().0.to_vec(), 0);
        let numbers = packed.gaps.iter().map(|gap| {
            next += u64::from(*gap) + 1;
            (next <= IMAGE_BYTES_MAX / BLOCK_BYTES as u64).then(|| next as u32 - 1)
        });
        let numbers: Vec<_> = numbers.collect::<Option<_>>().ok_or(Damaged)?;
        (numbers.len() == contents.len()).then_some(Blocks { numbers, contents }).ok_or(Damaged)
    }
}
