//! The stored form of parts and listings: blocks of one size, each with a checksum at its end.
//!
//! So any byte's place follows from its offset, and one read both finds and verifies it. A checksum covers
//! the record's name and the block's number too, so sound bytes from another place do not pass.

use std::ops::Range;

use bytes::Bytes;
use torpor_model::Digest;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const BLOCK_BYTES: usize = 8 << 10;
/// Only a record's last block has less.
pub(crate) const DATA_BYTES: usize = BLOCK_BYTES - size_of::<u64>();

/// Something to read from one record.
#[derive(Clone, Debug)]
pub struct Read {
    pub name: Digest,
    pub(crate) target: Target,
}

#[derive(Clone, Debug)]
pub(crate) enum Target {
    /// The block to which this hash leads.
    Bucket(u64),
    Bytes(Range<usize>),
    All,
}

/// The blocks of the record with this name.
pub fn store_part(name: Digest, bytes: &[u8]) -> Vec<u8> {
    let mut stored = Vec::with_capacity(bytes.len().div_ceil(DATA_BYTES) * BLOCK_BYTES);
    for (block, data) in bytes.chunks(DATA_BYTES).enumerate() {
        stored.extend_from_slice(data);
        stored.extend_from_slice(&checksum(name, block, data));
    }
    stored
}

fn checksum(name: Digest, block: usize, data: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(data, name.prefix().wrapping_add(block as u64)).to_le_bytes()
}

pub(crate) fn bucket_of(hash: u64, buckets: usize) -> usize {
    ((u128::from(hash) * buckets as u128) >> u64::BITS) as usize
}

impl Read {
    pub fn all(name: Digest) -> Read {
        Read { name, target: Target::All }
    }

    /// What it needs of a record whose blocks take `stored_bytes`.
    pub fn extent(&self, stored_bytes: usize) -> Range<usize> {
        let count = stored_bytes.div_ceil(BLOCK_BYTES);
        let blocks = match &self.target {
            Target::Bucket(hash) => bucket_of(*hash, count)..bucket_of(*hash, count) + 1,
            Target::Bytes(range) => range.start / DATA_BYTES..range.end.div_ceil(DATA_BYTES),
            Target::All => 0..count,
        };
        let [start, end] = [blocks.start, blocks.end].map(|it| stored_bytes.min(it * BLOCK_BYTES));
        start..end
    }

    /// Takes what lies in its extent, which begins at `start`. None if that is damaged.
    pub fn verify(&self, start: usize, stored: &[u8]) -> Option<Bytes> {
        let wanted = if let Target::Bytes(range) = &self.target { Some(range) } else { None };
        let mut bytes = Vec::with_capacity(wanted.map_or(stored.len(), Range::len));
        for (block, stored) in (start / BLOCK_BYTES..).zip(stored.chunks(BLOCK_BYTES)) {
            let (data, sum) = stored.split_last_chunk()?;
            if *sum != checksum(self.name, block, data) {
                return None;
            }
            let within = |at: usize| at.saturating_sub(block * DATA_BYTES).min(data.len());
            bytes.extend_from_slice(
                wanted.map_or(data, |it| &data[within(it.start)..within(it.end)]),
            );
        }
        wanted.is_none_or(|it| it.len() == bytes.len()).then(|| bytes.into())
    }
}
