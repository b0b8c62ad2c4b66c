//! What calls on this node have used of a record's cold pieces, copied into a record of its own.
//!
//! A wake reads it beside the hot pieces. It is derived data: it never leaves the node, lives for as long as
//! its record is named, and is not repaired. Without it calls only miss again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::FileExt;

use torpor_model::Digest;

use crate::codec::Effort;
use crate::index::Slot;
use crate::packs::Packs;
use crate::pieces::{Cut, Pieces, Spans};
use crate::reader::Run;
use crate::record::{HEADER_BYTES, Record};

/// It holds at most one part in this many of the cold extent.
const PARTS: usize = 4;
/// So that it is expanded in one turn.
const PLAIN_BYTES_MAX: usize = 2 << 20;

/// No upload has this name, as nobody can choose a digest.
pub fn supplement_name(record: Digest) -> Digest {
    Digest(record.0.map(|byte| byte ^ 0x55))
}

impl Packs {
    /// The record's supplement, with the cold spans at these `offsets` added. None if that adds nothing.
    pub fn supplement(&self, name: Digest, offsets: &BTreeSet<usize>) -> Option<Record> {
        let slot = self.slot(name)?;
        let pack = self.pack(slot.pack)?;
        let read = |start: usize, bytes: usize| {
            let mut read = vec![0; bytes];
            pack.read_exact_at(&mut read, u64::from(slot.offset) + start as u64).ok().map(|()| read)
        };
        let head = Run::parse(name, read(0, slot.head_bytes as usize)?.into()).ok()?;
        let pieces = head.pieces()?.ok()?;
        let mut kept = self.supplemented(name, &pieces).unwrap_or_default();
        let mut room = PLAIN_BYTES_MAX.min(pieces.cold_extent().len() / PARTS);
        room = room.checked_sub(kept.values().map(Vec::len).sum())?;
        let (count, mut spans, mut expanded) = (kept.len(), Spans::default(), None);
        for &offset in offsets {
            let piece = pieces.cold_at(offset)?;
            if expanded.replace(piece) != Some(piece) {
                let stored = read(HEADER_BYTES + piece.place().start, piece.place().len())?;
                piece.expand(&stored, &mut spans).ok()?;
            }
            let (start, bytes) = spans.at(offset)?;
            if bytes.len() <= room && kept.insert(start, bytes.to_vec()).is_none() {
                room -= bytes.len();
            }
        }
        let spans = Vec::from_iter(kept.iter().map(|(start, bytes)| (*start, &bytes[..])));
        (spans.len() > count).then(|| {
            let Cut { stored, .. } = Cut::of(pieces.plain_bytes, &spans, &[], Effort::Low);
            Record::supplement(name, pieces.checksum, &stored)
        })
    }

    /// Each takes the place of its record's last.
    pub fn put_supplements(&self, supplements: &[Record]) -> io::Result<()> {
        self.write(|writer| self.check_room(supplements).and_then(|()| writer.append(supplements)))
    }

    fn supplemented(&self, name: Digest, pieces: &Pieces) -> Option<BTreeMap<usize, Vec<u8>>> {
        let record = self.read(supplement_name(name))?.1?;
        let run = Run::parse(record.name(), record.bytes().clone()).ok()?;
        let (mut kept, mut spans) = (BTreeMap::new(), Spans::default());
        for piece in run.supplement_to(pieces)?.hot() {
            piece.expand(run.stored(piece)?, &mut spans).ok()?;
            kept.extend(spans.iter().map(|(start, bytes)| (start, bytes.to_vec())));
        }
        Some(kept)
    }

    /// The record that it belongs to, if it is a supplement that can still be used.
    pub(crate) fn supplemented_by(&self, slot: Slot) -> Option<Digest> {
        (slot.is(Slot::SUPPLEMENT) && !slot.is(Slot::UNUSABLE)).then(|| self.header(slot)?.shape)?
    }
}
