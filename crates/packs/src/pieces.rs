//! A `run` in pieces, so that a cell host can load only what a call uses.
//!
//! ```text
//! directory | hot pieces | cold pieces
//! ```
//!
//! A piece holds spans of the plain `run`, and has its own checksum. Hot pieces are expanded at each
//! wake, and so are in LZ4. Cold ones are rarely read, and are in zstd. They lie in the order of their spans.

use std::ops::Range;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{Codec, Effort};
use crate::record::{Damaged, SECTION_FIELD_BYTES, Section};

/// A piece expands within the CPU's cache.
const HOT_PIECE_BYTES: usize = 256 << 10;
/// A miss expands this much. Less would compress too badly.
const COLD_PIECE_BYTES: usize = 16 << 10;
/// Hot pieces beyond this are not part of a wake's first read.
const FIRST_READ_BYTES: usize = 768 << 10;
pub(crate) const ALL: Range<usize> = 0..usize::MAX;
const CHECKSUM_BYTES: usize = size_of::<u64>();
const PREAMBLE_BYTES: usize = CHECKSUM_BYTES + 4 * size_of::<u32>();
const ENTRY_BYTES: usize = SECTION_FIELD_BYTES + size_of::<u32>();

/// Some bytes of the plain `run`, after their offset in it.
pub type Span<'a> = (usize, &'a [u8]);

/// A directory, verified.
#[derive(Debug)]
pub struct Pieces {
    /// Equal in two records only if their pieces are.
    pub checksum: u64,
    pub plain_bytes: usize,
    pieces: Vec<Piece>,
    hot: usize,
    cold_end: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    section: Section,
    /// Of its first span.
    offset: u32,
    /// Where it lies in the stored `run`.
    place: u32,
}

/// An expanded piece. Its memory can be used again for another.
#[derive(Default)]
pub struct Spans {
    offset: usize,
    bytes: usize,
    /// Each span follows its distance from the one before it, and its length.
    buffer: Vec<u8>,
}

/// A `run` as it is stored.
pub(crate) struct Cut {
    pub stored: Vec<u8>,
    pub first_read_bytes: usize,
}

impl Cut {
    /// The `cold` ranges must be in order, and apart. Each stays one span.
    pub fn around(run: &[u8], cold: &[Range<usize>]) -> Cut {
        let starts = std::iter::once(0).chain(cold.iter().map(|it| it.end));
        let ends = cold.iter().map(|it| it.start).chain([run.len()]);
        let hot = starts.zip(ends).flat_map(|(start, end)| {
            (start..).step_by(HOT_PIECE_BYTES).zip(run[start..end].chunks(HOT_PIECE_BYTES))
        });
        let cold = cold.iter().map(|it| (it.start, &run[it.clone()]));
        Cut::of(run.len(), &Vec::from_iter(hot), &Vec::from_iter(cold), Effort::High)
    }

    pub fn of(plain_bytes: usize, hot: &[Span], cold: &[Span], effort: Effort) -> Cut {
        let cold_end = cold.last().map_or(0, |(offset, bytes)| offset + bytes.len());
        let (hot, cold) = (groups(hot, HOT_PIECE_BYTES), groups(cold, COLD_PIECE_BYTES));
        let (mut directory, mut contents, mut first_bytes) = (Vec::new(), Vec::new(), 0);
        for field in [plain_bytes, cold_end, hot.len(), hot.len() + cold.len()] {
            directory.put_u32_le(field as u32);
        }
        for (index, spans) in hot.iter().chain(&cold).enumerate() {
            let (plain, is_hot) = (encode(spans), index < hot.len());
            let (codec, stored) =
                if is_hot { Codec::Lz4 } else { Codec::Zstd }.compress(&plain, effort);
            Section::of(codec, &plain, &stored).encode(&mut directory);
            directory.put_u32_le(spans[0].0 as u32);
            contents.extend_from_slice(&stored);
            if is_hot && first_bytes < FIRST_READ_BYTES {
                first_bytes = contents.len();
            }
        }
        Cut {
            first_read_bytes: CHECKSUM_BYTES + directory.len() + first_bytes,
            stored: [&xxh3_64(&directory).to_le_bytes()[..], &directory, &contents].concat(),
        }
    }
}

/// Each has at most `bytes_max`, or else only one span.
fn groups<'a>(spans: &'a [Span<'a>], bytes_max: usize) -> Vec<&'a [Span<'a>]> {
    let mut bytes = 0;
    let stays = |last: &Span, next: &Span| {
        bytes += last.1.len();
        let fits = bytes + next.1.len() <= bytes_max;
        bytes = if fits { bytes } else { 0 };
        fits
    };
    spans.chunk_by(stays).collect()
}

fn encode(spans: &[Span]) -> Vec<u8> {
    let (mut plain, mut end) = (Vec::new(), spans[0].0);
    for (offset, bytes) in spans {
        plain.put_u32_le((offset - end) as u32);
        plain.put_u32_le(bytes.len() as u32);
        plain.put_slice(bytes);
        end = offset + bytes.len();
    }
    plain
}

impl Pieces {
    /// Reads the start of a stored `run`.
    pub(crate) fn parse(stored: &[u8]) -> Result<Pieces, Damaged> {
        let preamble = &mut stored.get(..PREAMBLE_BYTES).ok_or(Damaged)?;
        let checksum = preamble.get_u64_le();
        let [plain_bytes, cold_end, hot, count] = [(); 4].map(|()| preamble.get_u32_le() as usize);
        let directory = stored.get(..PREAMBLE_BYTES + count * ENTRY_BYTES).ok_or(Damaged)?;
        if xxh3_64(&directory[CHECKSUM_BYTES..]) != checksum {
            return Err(Damaged);
        }
        let (mut pieces, mut place) = (Vec::with_capacity(count), directory.len() as u32);
        for mut entry in directory[PREAMBLE_BYTES..].chunks(ENTRY_BYTES) {
            let section = Section::decode(&mut entry)?;
            pieces.push(Piece { section, offset: entry.get_u32_le(), place });
            place = place.checked_add(section.stored_bytes).ok_or(Damaged)?;
        }
        Ok(Pieces { checksum, plain_bytes, pieces, hot, cold_end })
    }

    /// The plain `run`, or what it has of a range, from all of the stored one. Other pieces may be damaged.
    pub(crate) fn join(stored: &[u8], range: Range<usize>) -> Result<Vec<u8>, Damaged> {
        let directory = Pieces::parse(stored)?;
        let (start, end) = (range.start, range.end.min(directory.plain_bytes));
        let (mut plain, mut spans) =
            (vec![0; end.checked_sub(start).ok_or(Damaged)?], Spans::default());
        let cold = if start < directory.cold_end { directory.cold() } else { &[] };
        for pieces in [directory.hot(), cold] {
            let first = pieces.partition_point(|it| it.offset as usize <= start).saturating_sub(1);
            for piece in pieces[first..].iter().take_while(|it| (it.offset as usize) < end) {
                piece.expand(stored.get(piece.place()).ok_or(Damaged)?, &mut spans)?;
                for (offset, bytes) in spans.iter() {
                    let (from, to) = (offset.max(start), end.min(offset + bytes.len()));
                    if from < to {
                        plain[from - start..to - start]
                            .copy_from_slice(&bytes[from - offset..to - offset]);
                    }
                }
            }
        }
        Ok(plain)
    }

    /// Of the whole `run`, with its directory.
    pub(crate) fn stored_bytes(&self) -> usize {
        self.pieces.last().map_or(PREAMBLE_BYTES, |piece| piece.place().end)
    }

    pub fn hot(&self) -> &[Piece] {
        &self.pieces[..self.hot]
    }

    pub fn cold(&self) -> &[Piece] {
        &self.pieces[self.hot..]
    }

    /// From the first cold byte of the plain `run` to the last.
    pub fn cold_extent(&self) -> Range<usize> {
        self.cold().first().map_or(0, |piece| piece.offset as usize)..self.cold_end
    }

    /// The only cold piece that can have this byte of the plain `run`.
    pub fn cold_at(&self, offset: usize) -> Option<Piece> {
        let after = self.cold().partition_point(|piece| piece.offset as usize <= offset);
        self.cold_extent().contains(&offset).then(|| self.cold()[after - 1])
    }
}

impl Piece {
    /// In the stored `run`.
    pub fn place(&self) -> Range<usize> {
        self.place as usize..(self.place + self.section.stored_bytes) as usize
    }

    pub fn plain_bytes(&self) -> usize {
        self.section.plain_bytes as usize
    }

    /// Verifies it too.
    pub fn expand(&self, stored: &[u8], spans: &mut Spans) -> Result<(), Damaged> {
        let bytes = self.section.plain_bytes as usize;
        (spans.offset, spans.bytes) = (self.offset as usize, 0);
        spans.buffer.resize(bytes.max(spans.buffer.len()), 0);
        self.section.expand_into(stored, &mut spans.buffer[..bytes])?;
        spans.bytes = bytes;
        Ok(())
    }
}

impl Spans {
    pub fn iter(&self) -> impl Iterator<Item = Span<'_>> {
        let (mut rest, mut end) = (&self.buffer[..self.bytes], self.offset);
        std::iter::from_fn(move || {
            let offset = end + rest.try_get_u32_le().ok()? as usize;
            let length = rest.try_get_u32_le().ok()? as usize;
            end = offset + length;
            Some((offset, rest.split_off(..length)?))
        })
    }

    /// The one that has this byte of the plain `run`.
    pub fn at(&self, offset: usize) -> Option<Span<'_>> {
        self.iter().find(|(start, bytes)| (*start..start + bytes.len()).contains(&offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_comes_back_whole_and_each_cold_range_is_one_span() {
        let run = Vec::from_iter((0..3_000_000_u64).map(|at| (at * at / 1000) as u8));
        let many = Vec::from_iter((1..900).map(|at| at * at..at * at + at));
        for cold in [vec![], vec![0..1, 1..50_000, 2_999_999..3_000_000], many] {
            let Cut { stored, first_read_bytes } = Cut::around(&run, &cold);
            assert!(Pieces::join(&stored, ALL).unwrap() == run);
            assert!(Pieces::join(&stored, 400_007..999_999).unwrap() == run[400_007..999_999]);
            let (pieces, mut spans) =
                (Pieces::parse(&stored[..first_read_bytes]).unwrap(), Spans::default());
            for (offset, range) in cold.iter().flat_map(|it| [(it.start, it), (it.end - 1, it)]) {
                let piece = pieces.cold_at(offset).unwrap();
                assert!(piece.place().start >= first_read_bytes);
                piece.expand(&stored[piece.place()], &mut spans).unwrap();
                assert_eq!(spans.at(offset), Some((range.start, &run[range.clone()])));
            }
            assert_eq!(pieces.cold_at(run.len()), None);
        }
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_caught() {
        let Cut { stored, .. } = Cut::around(&[7; 200], &[10..20, 30..130]);
        for bit in 0..stored.len() * 8 {
            let mut damaged = stored.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Pieces::join(&damaged, ALL), Err(Damaged));
            assert_eq!(Pieces::join(&stored[..bit / 8], ALL), Err(Damaged));
        }
    }
}
