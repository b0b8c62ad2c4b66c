//! Reading a record whose header is destroyed, from where its slot says that it lies.
//!
//! The checksums went with the header, and the borders and codecs are guessed. So the result is good only for
//! putting an upload together again, whose digest must then be checked. It is never stored, sent or run.

use std::os::unix::fs::FileExt;

use torpor_model::Digest;
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size, get_frame_content_size};

use crate::codec::Codec;
use crate::index::Slot;
use crate::packs::Packs;
use crate::pieces::Pieces;
use crate::record::{Draft, HEADER_BYTES, Record, SECTION_BYTES_MAX, Section};
use crate::seekable::SeekTable;

/// Before the frame of a [`Codec::ZstdAfterRun`].
const RANGE_BYTES: usize = 8;

impl Packs {
    /// Whether the record needs others, and its header no longer says which.
    pub fn has_lost_needs(&self, name: Digest) -> bool {
        self.slot(name).is_some_and(|it| it.is(Slot::NEEDS)) && self.salvage(name).is_none()
    }

    /// The shared records that are for any engine.
    pub fn portable_shared(&self) -> std::io::Result<Vec<Digest>> {
        let mut names = Vec::new();
        self.index().walk(|slots| {
            let shared = slots.iter().filter(|slot| slot.is(Slot::SHARED));
            let headers = shared.filter_map(|slot| self.header(*slot));
            names.extend(headers.filter(|it| it.engine.is_none()).map(|it| it.name));
            Ok(())
        })?;
        Ok(names)
    }

    /// What the record may have been, if it had these `needs`.
    pub fn guess(&self, name: Digest, needs: &[Digest]) -> Option<Record> {
        let slot = self.slot(name).filter(|slot| slot.is(Slot::NEEDS) != needs.is_empty())?;
        let mut body = vec![0; (slot.record_bytes as usize).checked_sub(HEADER_BYTES)?];
        let offset = u64::from(slot.offset) + HEADER_BYTES as u64;
        self.pack(slot.pack)?.read_exact_at(&mut body, offset).ok()?;
        let (head, shared) = (slot.head_bytes as usize - HEADER_BYTES, slot.is(Slot::SHARED));
        let may_be_whole = !shared && needs.is_empty() && head < body.len();
        let pieces = may_be_whole.then(|| Pieces::parse(&body).ok()).flatten();
        // The damage may have taken the directory too.
        let last_frame = || {
            let magic = may_be_whole.then_some(MAGICNUMBER.to_le_bytes())?;
            let mut starts = memchr::memmem::find_iter(&body[head..], &magic).map(|it| head + it);
            starts.find(|start| frame(&body[*start..]).is_some())
        };
        let run_end = pieces.as_ref().map(Pieces::stored_bytes).or_else(last_frame).unwrap_or(head);
        let (run, rest) = body.split_at_checked(run_end)?;
        let section = |stored: &[u8], frame: Option<(Codec, usize)>| {
            let (codec, plain_bytes) = frame.unwrap_or((Codec::Raw, stored.len()));
            Section::sized(codec, plain_bytes, stored)
        };
        let zstd = |stored| Some((Codec::Zstd, frame(stored)?));
        let after_run = || Some((Codec::ZstdAfterRun, frame(rest.get(RANGE_BYTES..)?)?));
        let seekable = || Some((Codec::Seekable, SeekTable::parse(rest).ok()?.plain_bytes));
        // A static file may be a frame itself.
        let run = (section(run, zstd(run).filter(|_| shared)), run);
        let rest = (section(rest, zstd(rest).or_else(after_run).or_else(seekable)), rest);
        let (engine, shape, run_codec) = (None, None, Codec::Raw);
        let draft = Draft { name, engine, shared, shape, needs, run: &[], run_codec, rest: &[] };
        Some(draft.seal_sections(run, pieces.map(|_| head as u32), rest))
    }
}

/// The plain size, if `stored` is exactly one frame.
fn frame(stored: &[u8]) -> Option<usize> {
    find_frame_compressed_size(stored).ok().filter(|bytes| *bytes == stored.len())?;
    usize::try_from(get_frame_content_size(stored).ok()??)
        .ok()
        .filter(|it| *it <= SECTION_BYTES_MAX)
}
