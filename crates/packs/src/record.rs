//! One part of some code, as it is stored and as it is sent: a header, `run`, and `rest`.
//!
//! `run` is what a cell host reads, and `rest` is whatever else must be kept. Each has its own
//! checksum, so one can outlive damage to the other. Checksums find damage, not forgery: records
//! must come only from this node or an authenticated peer.

use std::borrow::Cow;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use torpor_model::Digest;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{self, Codec, Effort};
use crate::pieces::{ALL, Cut, Pieces};
use crate::seekable::{self, Seekable};
use crate::supplement::supplement_name;

pub const HEADER_BYTES: usize = 192;
pub const NEEDS_MAX: usize = 2;

/// The last byte is the version.
pub(crate) const MAGIC: [u8; 8] = *b"torpor\x01\x01";
/// With one of each, a record still fits 32 bits after a full pack.
pub(crate) const SECTION_BYTES_MAX: usize = 3 << 29;
pub(crate) const SECTION_FIELD_BYTES: usize = 17;
/// In the place of a codec. Such a section has the size of its first read in the place of its stored size.
const IN_PIECES: u8 = 0x80;
const NONE: Digest = Digest([0; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is truncated or damaged")]
pub struct Damaged;

#[derive(Clone, Copy, Debug)]
pub struct Draft<'a> {
    pub name: Digest,
    /// The fingerprint of the engine that can use `run`, unless any can.
    pub engine: Option<u64>,
    /// A shared record needs no other, and lives for as long as another needs it.
    pub shared: bool,
    /// A second name, which several shared records may have.
    pub shape: Option<Digest>,
    pub needs: &'a [Digest],
    pub run: &'a [u8],
    pub run_codec: Codec,
    pub rest: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub name: Digest,
    pub engine: Option<u64>,
    pub shared: bool,
    /// For a supplement, the name of its record.
    pub shape: Option<Digest>,
    pub needs: Vec<Digest>,
    /// A number that the record's maker attached, or zero.
    pub note: u64,
    pub(crate) run: Section,
    /// How much of `run` a cell host reads at first, if that is in [`Pieces`].
    pub(crate) first_read_bytes: Option<u32>,
    rest: Section,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Section {
    pub codec: Codec,
    pub stored_bytes: u32,
    pub plain_bytes: u32,
    checksum: u64,
}

/// Its header is sound and its length is right. Its sections are checked when they are used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    header: Header,
    bytes: Bytes,
}

impl Draft<'_> {
    pub fn seal(self) -> Record {
        let (codec, stored) = self.run_codec.compress(self.run, Effort::Usual);
        let rest = Codec::Zstd.compress(self.rest, Effort::Usual);
        self.seal_around((Section::of(codec, self.run, &stored), &stored), None, rest)
    }

    /// Stores `run` in [`Pieces`], which have codecs of their own. A wake need not have the `cold` ranges,
    /// which must be in order and apart. `rest` is not given a second copy of the `repeated` range of
    /// `run`, and so does not outlive damage to that.
    pub fn seal_with_cold(self, cold: &[Range<usize>], repeated: Option<Range<usize>>) -> Record {
        let after_run = repeated.and_then(|Range { start, end }| {
            let frame = codec::compress_after(&self.run[start..end], self.rest)?;
            let stored =
                [[start, end].map(|it| (it as u32).to_le_bytes()).as_flattened(), &frame].concat();
            (stored.len() < self.rest.len()).then_some((Codec::ZstdAfterRun, stored.into()))
        });
        let rest = after_run.unwrap_or_else(|| Codec::Zstd.compress(self.rest, Effort::High));
        let Cut { stored, first_read_bytes } = Cut::around(self.run, cold);
        let run = Section::of(Codec::Raw, &stored, &stored);
        self.seal_around((run, &stored), Some(first_read_bytes as u32), rest)
    }

    fn seal_around(
        self,
        run: (Section, &[u8]),
        first_read_bytes: Option<u32>,
        (codec, stored): (Codec, Cow<[u8]>),
    ) -> Record {
        self.seal_sections(run, first_read_bytes, (Section::of(codec, self.rest, &stored), &stored))
    }

    pub(crate) fn seal_sections(
        self,
        (run, run_stored): (Section, &[u8]),
        first_read_bytes: Option<u32>,
        (rest, rest_stored): (Section, &[u8]),
    ) -> Record {
        let Draft { name, engine, shared, shape, needs, .. } = self;
        assert!(needs.len() <= if shared { 0 } else { NEEDS_MAX });
        let needs = needs.to_vec();
        let header =
            Header { name, engine, shared, shape, needs, note: 0, run, first_read_bytes, rest };
        let bytes = [&header.encode()[..], run_stored, rest_stored].concat().into();
        Record { header, bytes }
    }
}

impl Section {
    pub fn of(codec: Codec, plain: &[u8], stored: &[u8]) -> Section {
        assert!(plain.len() <= SECTION_BYTES_MAX, "compilers bound their output");
        Section::sized(codec, plain.len(), stored)
    }

    pub fn sized(codec: Codec, plain_bytes: usize, stored: &[u8]) -> Section {
        let (stored_bytes, plain_bytes) = (stored.len() as u32, plain_bytes as u32);
        Section { codec, stored_bytes, plain_bytes, checksum: xxh3_64(stored) }
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.put_u8(self.codec as u8);
        out.put_u32_le(self.stored_bytes);
        out.put_u32_le(self.plain_bytes);
        out.put_u64_le(self.checksum);
    }

    pub fn decode(fields: &mut &[u8]) -> Result<Section, Damaged> {
        Section::decode_as(Codec::from_byte(fields.get_u8())?, fields)
    }

    fn decode_as(codec: Codec, fields: &mut &[u8]) -> Result<Section, Damaged> {
        let (stored_bytes, plain_bytes) = (fields.get_u32_le(), fields.get_u32_le());
        let section = Section { codec, stored_bytes, plain_bytes, checksum: fields.get_u64_le() };
        let fits = (stored_bytes <= plain_bytes || codec == Codec::Seekable)
            && stored_bytes.max(plain_bytes) as usize <= SECTION_BYTES_MAX;
        if fits { Ok(section) } else { Err(Damaged) }
    }

    fn verify(self, stored: &[u8]) -> Result<(), Damaged> {
        if xxh3_64(stored) == self.checksum { Ok(()) } else { Err(Damaged) }
    }

    pub fn expand_into(self, stored: &[u8], plain: &mut [u8]) -> Result<(), Damaged> {
        self.verify(stored)?;
        self.codec.expand(stored, plain)
    }

    pub fn expand(self, stored: Bytes) -> Result<Bytes, Damaged> {
        if self.codec == Codec::Raw {
            return self.verify(&stored).map(|()| stored);
        }
        let mut plain = vec![0; self.plain_bytes as usize];
        self.expand_into(&stored, &mut plain).map(|()| plain.into())
    }
}

impl Header {
    /// Tells apart records that have the same name.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.encode())
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(HEADER_BYTES);
        out.put_slice(&MAGIC);
        let needs = (0..NEEDS_MAX).map(|place| self.needs.get(place).copied());
        for digest in [Some(self.name), self.shape].into_iter().chain(needs) {
            out.put_slice(&digest.unwrap_or(NONE).0);
        }
        out.put_u8(self.shared.into());
        out.put_u8(self.engine.is_some().into());
        out.put_u64_le(self.engine.unwrap_or(0));
        let (start, stored_bytes) =
            (out.len(), self.first_read_bytes.unwrap_or(self.run.stored_bytes));
        Section { stored_bytes, ..self.run }.encode(&mut out);
        if self.first_read_bytes.is_some() {
            out[start] = IN_PIECES;
        }
        self.rest.encode(&mut out);
        out.put_u64_le(self.note);
        out.put_u32_le(xxh3_64(&out) as u32);
        out
    }

    /// Reads the start of `bytes`.
    pub fn parse(bytes: &[u8]) -> Result<Header, Damaged> {
        let header = bytes.get(..HEADER_BYTES).ok_or(Damaged)?;
        let (fields, checksum) = header.split_last_chunk().ok_or(Damaged)?;
        let sound = xxh3_64(fields) as u32 == u32::from_le_bytes(*checksum);
        let fields = &mut fields.strip_prefix(&MAGIC).filter(|_| sound).ok_or(Damaged)?;
        let mut digest = || {
            let mut digest = NONE;
            fields.copy_to_slice(&mut digest.0);
            Some(digest).filter(|digest| *digest != NONE)
        };
        let (name, shape) = (digest().unwrap_or(NONE), digest());
        let needs = (0..NEEDS_MAX).filter_map(|_| digest()).collect();
        let (shared, native) = (fields.get_u8() != 0, fields.get_u8() != 0);
        let engine = Some(fields.get_u64_le()).filter(|_| native);
        let (run, first_read_bytes) = match fields.get_u8() {
            IN_PIECES => {
                let run = Section::decode_as(Codec::Raw, fields)?;
                (Section { stored_bytes: run.plain_bytes, ..run }, Some(run.stored_bytes))
            }
            codec => (Section::decode_as(Codec::from_byte(codec)?, fields)?, None),
        };
        let (rest, note) = (Section::decode(fields)?, fields.get_u64_le());
        Ok(Header { name, engine, shared, shape, needs, note, run, first_read_bytes, rest })
    }

    /// Like [`Header::parse`], and first corrects one flipped bit in `bytes`.
    pub(crate) fn mend(bytes: &mut [u8; HEADER_BYTES]) -> Option<Header> {
        Header::parse(bytes).ok().or_else(|| {
            (0..HEADER_BYTES * 8).find_map(|bit| {
                bytes[bit / 8] ^= 1 << (bit % 8);
                Header::parse(bytes).inspect_err(|_| bytes[bit / 8] ^= 1 << (bit % 8)).ok()
            })
        })
    }

    pub(crate) fn is_supplement(&self) -> bool {
        !self.shared && self.shape.is_some()
    }

    /// The header, and what a cell host reads with it.
    pub(crate) fn head_bytes(&self) -> usize {
        HEADER_BYTES + self.first_read_bytes.unwrap_or(self.run.stored_bytes) as usize
    }

    /// As for [`Found::part`](crate::Found::part). The stored `rest` starts there. None if nothing is seekable.
    pub fn seek_table_place(&self) -> Option<Range<usize>> {
        let start = self.run.stored_bytes as usize;
        (self.rest.codec == Codec::Seekable).then_some(start..start + seekable::TABLE_BYTES)
    }

    fn run_end(&self) -> usize {
        HEADER_BYTES + self.run.stored_bytes as usize
    }

    pub fn record_bytes(&self) -> usize {
        self.run_end() + self.rest.stored_bytes as usize
    }
}

impl Record {
    /// Takes the first record off `bytes`.
    pub fn take(bytes: &mut Bytes) -> Result<Record, Damaged> {
        let header = Header::parse(bytes)?;
        if bytes.len() < header.record_bytes() {
            return Err(Damaged);
        }
        Ok(Record { bytes: bytes.split_to(header.record_bytes()), header })
    }

    /// Its note is the `checksum` of the pieces from which it was made.
    pub(crate) fn supplement(record: Digest, checksum: u64, stored: &[u8]) -> Record {
        let (name, shape, run_codec) = (supplement_name(record), Some(record), Codec::Raw);
        let (run, needs, rest) = (stored, &[], &[]);
        let draft = Draft { name, engine: None, shared: false, shape, needs, run, run_codec, rest };
        let section = Section::of(run_codec, stored, stored);
        draft
            .seal_around((section, stored), Some(stored.len() as u32), (run_codec, Cow::default()))
            .with_note(checksum)
    }

    /// Stores its `rest` anew, so that a cell host can read these ranges of it.
    pub fn with_seekables(self, rest: &[u8], seekables: &[Seekable]) -> Record {
        if seekables.is_empty() {
            return self;
        }
        let stored = seekable::store(rest, seekables);
        let header = Header { rest: Section::of(Codec::Seekable, rest, &stored), ..self.header };
        let run = &self.bytes[HEADER_BYTES..header.run_end()];
        Record { bytes: [&header.encode(), run, &stored].concat().into(), header }
    }

    pub fn with_note(self, note: u64) -> Record {
        let header = Header { note, ..self.header };
        Record { bytes: [&header.encode(), &self.bytes[HEADER_BYTES..]].concat().into(), header }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn name(&self) -> Digest {
        self.header.name
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn verify(&self) -> Result<(), Damaged> {
        self.verify_run()?;
        self.header.rest.verify(&self.bytes[self.header.run_end()..])
    }

    pub(crate) fn verify_run(&self) -> Result<(), Damaged> {
        self.header.run.verify(&self.bytes[HEADER_BYTES..self.header.run_end()])
    }

    pub fn run(&self) -> Result<Bytes, Damaged> {
        let stored = self.bytes.slice(HEADER_BYTES..self.header.run_end());
        match self.header.first_read_bytes {
            Some(_) => Pieces::join(&stored, ALL).map(Bytes::from),
            None => self.header.run.expand(stored),
        }
    }

    pub fn rest(&self) -> Result<Bytes, Damaged> {
        let (rest, stored) = (self.header.rest, self.bytes.slice(self.header.run_end()..));
        if rest.codec != Codec::ZstdAfterRun {
            return rest.expand(stored);
        }
        rest.verify(&stored)?;
        let frame = &mut &stored[..];
        let mut offset = || frame.try_get_u32_le().map_or(Err(Damaged), |it| Ok(it as usize));
        let repeated =
            Pieces::join(&self.bytes[HEADER_BYTES..self.header.run_end()], offset()?..offset()?)?;
        codec::expand_after(&repeated, frame, rest.plain_bytes as usize).map(Bytes::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_the_rest_repeats_is_stored_once_and_needs_only_its_own_pieces() {
        let run = &Vec::from_iter((0..1_u32 << 16).flat_map(|at| Digest::of(&at.to_le_bytes()).0));
        let (repeated, name, run_codec) = (600_000..1_500_000, Digest::of(b"name"), Codec::Lz4);
        let rest = &[b"before", &run[repeated.clone()], b"after"].concat();
        let draft = Draft {
            name,
            engine: None,
            shared: false,
            shape: None,
            needs: &[],
            run,
            run_codec,
            rest,
        };
        let record = draft.seal_with_cold(&[9..99, 99..300_000], Some(repeated));
        assert!(record.bytes.len() < run.len() + 1000 && record.run().unwrap() == run);
        let after_damage = [1000, 700_000, 1_700_000, 2_000_000].map(|at| {
            let mut damaged = record.bytes.to_vec();
            damaged[at] ^= 1;
            Record::take(&mut damaged.into()).unwrap().rest().map(|it| it == rest)
        });
        assert_eq!(after_damage, [Ok(true), Err(Damaged), Ok(true), Ok(true)]);
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_caught() {
        for run_codec in [Codec::Raw, Codec::Lz4, Codec::Zstd] {
            let (name, needs) = (Digest::of(b"name"), &[Digest::of(b"need")]);
            let (run, rest, shape) = (&[7; 99][..], &[9; 99][..], Some(Digest::of(b"shape")));
            let draft =
                Draft { name, engine: Some(0), shared: false, shape, needs, run, run_codec, rest };
            let record = draft.seal();
            assert_eq!(Record::take(&mut record.bytes.clone()).as_ref(), Ok(&record));
            assert_eq!(
                (record.run(), record.rest()),
                (Ok(vec![7; 99].into()), Ok(vec![9; 99].into()))
            );
            for bit in 0..record.bytes.len() * 8 {
                let mut damaged = record.bytes.to_vec();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert!(Record::take(&mut damaged.into()).and_then(|it| it.verify()).is_err());
                assert!(Record::take(&mut record.bytes.slice(..bit / 8)).is_err());
            }
        }
    }
}
