//! Ranges of a record's `rest` that a cell host can read bit by bit, and that no wake reads.
//!
//! Such a `rest` is stored as a table, each range in blocks with checksums of their own, and then a
//! zstd frame of the whole with zeros in those ranges. A block's checksum depends on its range's content and
//! on its number, so a table that a repair has outdated finds damage, and never other bytes.

use std::ops::Range;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::codec::{Codec, Effort};
use crate::record::Damaged;

pub const SEEKABLES_MAX: usize = 8;

const MAGIC: [u8; 8] = *b"seekable";
const ENTRY_BYTES: usize = 17;
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// The magic, the plain size, the frame's codec, the entries and a checksum.
pub(crate) const TABLE_BYTES: usize = 13 + SEEKABLES_MAX * ENTRY_BYTES + CHECKSUM_BYTES;
const BLOCK_BYTES: usize = 4096;
const STORED_BLOCK_BYTES: usize = BLOCK_BYTES + CHECKSUM_BYTES;

/// Where a record has one of its seekable ranges.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seekable<T = Range<usize>> {
    Own(T),
    /// It is the one with this number of the last record that this one needs.
    Needed(usize),
    Absent,
}

/// A seekable range as it is stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    plain: Range<usize>,
    /// In the stored `rest`.
    offset: usize,
    checksum: u64,
}

pub struct SeekTable {
    pub(crate) plain_bytes: usize,
    frame_codec: Codec,
    frame_offset: usize,
    entries: Vec<Seekable<Extent>>,
}

impl Extent {
    /// The blocks that hold as much of `wanted` as there is, as a range of the stored `rest`.
    pub fn place(&self, wanted: &Range<usize>) -> Range<usize> {
        let [start, end] = [wanted.start, wanted.end].map(|it| it.min(self.plain.len()));
        let end = end.next_multiple_of(BLOCK_BYTES).min(self.plain.len());
        self.offset + start / BLOCK_BYTES * STORED_BLOCK_BYTES..self.offset + stored_bytes(end)
    }

    /// Verifies what was read at its [place](Extent::place).
    pub fn extract(&self, wanted: &Range<usize>, stored: &[u8]) -> Result<Vec<u8>, Damaged> {
        if stored.len() != self.place(wanted).len() {
            return Err(Damaged);
        }
        let start = wanted.start.min(self.plain.len());
        let (mut plain, mut skipped) = (Vec::with_capacity(stored.len()), start % BLOCK_BYTES);
        for (number, block) in (start / BLOCK_BYTES..).zip(stored.chunks(STORED_BLOCK_BYTES)) {
            let (block, checksum) = block.split_last_chunk().ok_or(Damaged)?;
            if *checksum != block_checksum(self.checksum, number, block) {
                return Err(Damaged);
            }
            plain.extend_from_slice(&block[std::mem::take(&mut skipped)..]);
        }
        plain.truncate(wanted.len());
        Ok(plain)
    }
}

fn stored_bytes(plain_bytes: usize) -> usize {
    plain_bytes + plain_bytes.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES
}

fn block_checksum(of_range: u64, number: usize, block: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(block, of_range.wrapping_add(number as u64)).to_le_bytes()
}

impl SeekTable {
    /// Reads the start of a stored `rest`.
    pub fn parse(stored: &[u8]) -> Result<SeekTable, Damaged> {
        let table = stored.get(..TABLE_BYTES).ok_or(Damaged)?;
        let (fields, checksum) = table.split_last_chunk().ok_or(Damaged)?;
        let is_sound = xxh3_64(fields) == u64::from_le_bytes(*checksum);
        let fields = &mut fields.strip_prefix(&MAGIC).filter(|_| is_sound).ok_or(Damaged)?;
        let (plain_bytes, frame_codec) =
            (fields.get_u32_le() as usize, Codec::from_byte(fields.get_u8())?);
        let (mut entries, mut offset) = (Vec::new(), TABLE_BYTES);
        while !fields.is_empty() {
            let (kind, start) = (fields.get_u8(), fields.get_u32_le() as usize);
            let (bytes, checksum) = (fields.get_u32_le() as usize, fields.get_u64_le());
            entries.push(match kind {
                0 => Seekable::Absent,
                1 => Seekable::Own(Extent { plain: start..start + bytes, offset, checksum }),
                2 => Seekable::Needed(start),
                _ => return Err(Damaged),
            });
            offset += stored_bytes(bytes);
        }
        Ok(SeekTable { plain_bytes, frame_codec, frame_offset: offset, entries })
    }

    pub fn get(&self, number: usize) -> Seekable<Extent> {
        self.entries.get(number).cloned().unwrap_or(Seekable::Absent)
    }
}

pub(crate) fn store(rest: &[u8], seekables: &[Seekable]) -> Vec<u8> {
    assert!(seekables.len() <= SEEKABLES_MAX);
    let mut others = rest.to_vec();
    for seekable in seekables {
        if let Seekable::Own(range) = seekable {
            others[range.clone()].fill(0);
        }
    }
    let (codec, frame) = Codec::Zstd.compress(&others, Effort::Usual);
    let frame = frame.to_vec();
    drop(others);
    let mut table = [&MAGIC[..], &(rest.len() as u32).to_le_bytes(), &[codec as u8]].concat();
    let mut stored = vec![0; TABLE_BYTES];
    for seekable in seekables.iter().chain(std::iter::repeat(&Seekable::Absent)).take(SEEKABLES_MAX)
    {
        let (kind, range) = match seekable {
            Seekable::Absent => (0, 0..0),
            Seekable::Own(range) => (1, range.clone()),
            Seekable::Needed(number) => (2, *number..*number),
        };
        let content = if range.is_empty() { &[] } else { &rest[range.clone()] };
        let checksum = xxh3_64(content);
        table.put_u8(kind);
        table.put_u32_le(range.start as u32);
        table.put_u32_le(content.len() as u32);
        table.put_u64_le(checksum);
        for (number, block) in content.chunks(BLOCK_BYTES).enumerate() {
            stored.put_slice(block);
            stored.put_slice(&block_checksum(checksum, number, block));
        }
    }
    table.put_u64_le(xxh3_64(&table));
    stored[..TABLE_BYTES].copy_from_slice(&table);
    stored.extend(frame);
    stored
}

/// Fills the whole of `plain`.
pub(crate) fn expand(stored: &[u8], plain: &mut [u8]) -> Result<(), Damaged> {
    let SeekTable { frame_codec, frame_offset, entries, .. } = SeekTable::parse(stored)?;
    if frame_codec == Codec::Seekable {
        return Err(Damaged);
    }
    frame_codec.expand(stored.get(frame_offset..).ok_or(Damaged)?, plain)?;
    for entry in entries {
        let Seekable::Own(extent) = entry else { continue };
        let all = 0..extent.plain.len();
        let content = extent.extract(&all, &stored[extent.place(&all)])?;
        plain.get_mut(extent.plain).ok_or(Damaged)?.copy_from_slice(&content);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use torpor_model::Digest;

    use super::*;

    fn noise(bytes: u32) -> Vec<u8> {
        (0..bytes / 32).flat_map(|at| Digest::of(&at.to_le_bytes()).0).collect()
    }

    #[test]
    fn any_part_of_a_range_reads_back_and_so_does_the_whole() {
        let (rest, ranges) = (noise(40_000), [100..100 + 2 * BLOCK_BYTES, 9000..22_000, 5..5]);
        let mut seekables = Vec::from(ranges.clone().map(Seekable::Own));
        seekables.push(Seekable::Needed(3));
        let (stored, mut plain) = (store(&rest, &seekables), vec![1; rest.len()]);
        assert!(expand(&stored, &mut plain).is_ok() && plain == rest);
        assert!(stored.len() < rest.len() + 400, "nothing is stored twice");
        let table = SeekTable::parse(&stored).unwrap();
        assert_eq!(
            [3, 4, 99].map(|it| table.get(it)),
            [Seekable::Needed(3), Seekable::Absent, Seekable::Absent]
        );
        let edges = [0, 1, 4095, 4096, 4097, 8192, 8193, 12_999, 13_000, 1 << 32];
        for (number, range) in ranges.into_iter().enumerate() {
            let Seekable::Own(extent) = table.get(number) else { panic!("{number}") };
            for wanted in edges.iter().flat_map(|start| edges.map(|it| *start..start + it)) {
                let got = extent.extract(&wanted, &stored[extent.place(&wanted)]).unwrap();
                let expected = rest[range.clone()].iter().skip(wanted.start).take(wanted.len());
                assert!(got.iter().eq(expected), "{number} {wanted:?}");
            }
        }
    }

    #[test]
    fn damage_and_another_range_s_blocks_are_caught() {
        let (rest, all) = (noise(10_000), 0..5000);
        let [stored, other] = [0..5000, 1..5001].map(|it| store(&rest, &[Seekable::Own(it)]));
        let read = |table: &[u8], blocks: &[u8]| match SeekTable::parse(table)?.get(0) {
            Seekable::Own(extent) => extent.extract(&all, &blocks[extent.place(&all)]),
            _ => panic!("it has one"),
        };
        assert_eq!(read(&stored, &other), Err(Damaged));
        for at in 0..TABLE_BYTES + stored_bytes(5000) {
            let mut damaged = stored.clone();
            damaged[at] ^= 1;
            assert_eq!(read(&damaged, &damaged), Err(Damaged), "{at}");
        }
    }
}
