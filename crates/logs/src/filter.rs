//! A Bloom filter of a segment's scopes. A test reads one block of it, so it can stay on the disk.

use std::ops::Range;

use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::table::Scope;

const BLOCK_BYTES: usize = 64;
/// The rest of a block is its checksum.
const BITS_BYTES: usize = 60;
/// With these, about one test in 300 passes wrongly.
const BLOCK_SCOPES: usize = 32;
const PROBES: usize = 7;

/// Its block among so many, and its bits there.
fn probe(scope: &Scope, blocks: usize) -> (usize, impl Iterator<Item = (usize, u8)>) {
    let service = scope.service.as_ref().map_or("", |it| it.as_str());
    let hash = xxh3_128(format!("{}.{service}", scope.tenant).as_bytes());
    let bits =
        (1..=PROBES).map(move |it| usize::from((hash >> (16 * it)) as u16) % (8 * BITS_BYTES));
    (usize::from(hash as u16) % blocks, bits.map(|bit| (bit / 8, 1 << (bit % 8))))
}

fn checksum(bits: &[u8]) -> [u8; BLOCK_BYTES - BITS_BYTES] {
    (xxh3_64(bits) as u32).to_le_bytes()
}

pub(crate) fn build<'a>(scopes: impl ExactSizeIterator<Item = &'a Scope>) -> Vec<u8> {
    let mut blocks = vec![[0; BLOCK_BYTES]; scopes.len().div_ceil(BLOCK_SCOPES).max(1)];
    for scope in scopes {
        let (block, bits) = probe(scope, blocks.len());
        bits.for_each(|(byte, bit)| blocks[block][byte] |= bit);
    }
    for block in &mut blocks {
        let (bits, sum) = block.split_at_mut(BITS_BYTES);
        sum.copy_from_slice(&checksum(bits));
    }
    blocks.into_flattened()
}

/// For the filter that lies at `place`. A block that is damaged or cannot be read rules nothing out.
pub(crate) fn may_have(
    scope: &Scope,
    place: Range<u64>,
    read: impl FnOnce(Range<u64>) -> Option<Vec<u8>>,
) -> bool {
    let (block, mut bits) = probe(scope, (place.end - place.start) as usize / BLOCK_BYTES);
    let start = place.start + (block * BLOCK_BYTES) as u64;
    let Some(block) = read(start..start + BLOCK_BYTES as u64) else { return true };
    checksum(&block[..BITS_BYTES]) != block[BITS_BYTES..]
        || bits.all(|(byte, bit)| block[byte] & bit != 0)
}
