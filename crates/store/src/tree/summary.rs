//! What is kept in memory of a segment, so that finding a key in it takes one read or none.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::filter::Filter;
use crate::space::Span;
use crate::volume::Address;

#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    pub filter: Filter,
    pub index: Index,
}

/// A block holds the keys from its own divider on, and before the next block's.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Index {
    blocks: Box<[Block]>,
    dividers: Bytes,
}

/// Both it and its divider start where those of the block before it end.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Block {
    divider_end: u32,
    end: u32,
    checksum: u64,
}

#[derive(Default)]
pub(super) struct IndexWriter {
    blocks: Vec<Block>,
    dividers: Vec<u8>,
}

impl IndexWriter {
    /// Starts a block with the key `first`. The divider is as short as will tell it from `before`.
    pub fn open(&mut self, before: &[u8], first: &[u8]) {
        let common = before.iter().zip(first).take_while(|(one, other)| one == other).count();
        self.dividers.extend(first.iter().take(common + 1));
    }

    pub fn close(&mut self, block: Address) {
        let small = |number| u32::try_from(number).expect("a segment is small");
        let (divider_end, end) = (small(self.dividers.len() as u64), small(block.span.end()));
        self.blocks.push(Block { divider_end, end, checksum: block.checksum });
    }

    pub fn finish(self) -> Index {
        Index { blocks: self.blocks.into(), dividers: self.dividers.into() }
    }
}

impl Index {
    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    fn before(&self, number: usize) -> Block {
        number.checked_sub(1).map_or(Block::default(), |before| self.blocks[before])
    }

    pub fn divider(&self, number: usize) -> &[u8] {
        let ends = [self.before(number), self.blocks[number]].map(|it| it.divider_end as usize);
        &self.dividers[ends[0]..ends[1]]
    }

    /// In a segment that starts at `offset`.
    pub fn address(&self, number: usize, offset: u64) -> Address {
        let (start, Block { end, checksum, .. }) = (self.before(number).end, self.blocks[number]);
        let span = Span { offset: offset + u64::from(start), bytes: (end - start).into() };
        Address { span, checksum }
    }

    /// The one block that could hold the key.
    pub fn block_of(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            *(if self.divider(middle) <= key { &mut low } else { &mut high }) = middle;
        }
        low
    }
}
