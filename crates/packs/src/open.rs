//! Checkpoints, and opening a code folder in whatever state it was left.
//!
//! A checkpoint says how much of each pack the synced index covers, so a start reads only what was
//! written after it. If it does not fit the files or the engine, the index is made again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, SeekFrom, fadvise, seek};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::index::{Index, Slot};
use crate::layout;
use crate::packs::Options;
use crate::walk::Walk;
use crate::writer::Writer;

/// The last byte is the version of the whole folder.
const MAGIC: [u8; 8] = *b"torpor\x03\x01";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub seed: u64,
    pub engine: u64,
    pub packs: BTreeMap<u32, u64>,
    pub newest: u32,
    pub notes: Notes,
}

/// What else outlives a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Notes {
    /// No record was lost since the owner last compared them with what it should have.
    pub complete: bool,
    /// The pack and the offset at which the scrub goes on.
    pub scrubbed: (u32, u64),
}

fn path(dir: &Path) -> PathBuf {
    dir.join("checkpoint")
}

impl Checkpoint {
    pub fn of(writer: &Writer, notes: Notes) -> Checkpoint {
        let (seed, engine) = (writer.index.table.seed, writer.options.engine);
        Checkpoint { seed, engine, packs: writer.packs.clone(), newest: writer.newest, notes }
    }

    /// The index must have been synced since the checkpoint was taken.
    pub fn store(&self, dir: &Path) -> io::Result<()> {
        let mut bytes = postcard::to_extend(self, MAGIC.to_vec()).expect("it encodes");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        layout::replace(&path(dir), |mut file| file.write_all(&bytes)).map(drop)
    }

    /// None if it is absent or damaged.
    pub fn load(dir: &Path) -> io::Result<Option<Checkpoint>> {
        let bytes = fs::read(path(dir)).unwrap_or_default();
        let sealed = bytes.split_last_chunk();
        let Some((body, _)) = sealed.filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum)
        else {
            return Ok(None);
        };
        let fields = body.strip_prefix(&MAGIC).ok_or_else(|| {
            io::Error::other("a newer version of Torpor wrote this folder; run that version")
        })?;
        Ok(postcard::from_bytes(fields).ok())
    }
}

/// With `afresh`, the index is made again in any case.
pub(crate) fn open(
    dir: &Path,
    options: Options,
    seed: u64,
    afresh: bool,
) -> io::Result<(Writer, Notes)> {
    layout::create_folders(dir)?;
    let lengths = layout::list_packs(dir)?;
    let last = Checkpoint::load(dir)?.unwrap_or_default();
    let covered = |(pack, end): (&u32, &u64)| lengths.get(pack).is_some_and(|length| length >= end);
    let fits = !afresh && last.engine == options.engine && last.packs.iter().all(covered);
    let mut guide = Index::open(dir);
    let kept = guide.take_if(|index| fits && index.table.seed == last.seed);
    let (index, known, notes) = match kept {
        Some(index) => (index, last.packs.clone(), last.notes),
        None => {
            // A crash from here on must not leave a checkpoint that vouches for half an index.
            Checkpoint { newest: last.newest, ..Checkpoint::default() }.store(dir)?;
            (Index::create(dir, seed)?, BTreeMap::new(), Notes::default())
        }
    };
    let rebuilt = known.is_empty() && !notes.complete;
    let newest = lengths.keys().fold(last.newest, |newest, pack| newest.max(*pack));
    let mut writer = Writer {
        dir: dir.to_owned(),
        options,
        index: Arc::new(index),
        packs: BTreeMap::new(),
        newest,
        tail: None,
        changed: rebuilt,
        doubts_index: false,
        lacks_pack: false,
        has_unread: false,
        broken: BTreeSet::new(),
    };
    for (&pack, &length) in &lengths {
        if !rebuilt && pack <= last.newest && !known.contains_key(&pack) {
            // Compaction had emptied it, or somebody has put it back. The next collection will see.
            writer.packs.insert(pack, length);
            continue;
        }
        let start = known.get(&pack).copied().unwrap_or(0);
        if start < length {
            let synced = last.packs.get(&pack).copied().unwrap_or(0).min(length);
            replay(&mut writer, pack, start..synced, guide.as_ref())?;
        }
        writer.packs.insert(pack, length);
    }
    // The owner is about to read all of it.
    if !notes.complete {
        writer.index.walk(|_| Ok(()))?;
    }
    Ok((writer, notes))
}

/// Writes the slots of all records since the last checkpoint again, as a start would.
pub(crate) fn index_again(writer: &mut Writer) -> io::Result<()> {
    let known = Checkpoint::load(&writer.dir)?.unwrap_or_default().packs;
    for (pack, length) in writer.packs.clone() {
        let start = known.get(&pack).copied().unwrap_or(0);
        if start < length {
            replay(writer, pack, start..start, None)?;
        }
    }
    Ok(())
}

/// Indexes the records of a pack from the start of `synced` on. Those that end after it may be torn.
fn replay(
    writer: &mut Writer,
    pack: u32,
    synced: Range<u64>,
    guide: Option<&Index>,
) -> io::Result<()> {
    let file = File::open(layout::pack_path(&writer.dir, pack))?;
    // The last process may have died between its write and its sync. If that sync failed, the page
    // cache holds what the disk lacks.
    file.sync_data()?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    // A collection may have hollowed out the records that it had dropped.
    let solid = synced.end.min(seek(&file, SeekFrom::Hole(0)).unwrap_or(u64::MAX));
    let mut walk = Walk::new(&file, pack, synced.start, guide)?;
    for (offset, header) in &mut walk {
        let end = offset + header.record_bytes() as u64;
        let read = || layout::read_record(&file, offset, header.record_bytes());
        let sound = end <= solid || read().is_some_and(|record| record.verify().is_ok());
        let slots = writer.slots(&header, pack, offset, sound)?;
        let usable = !slots[0].is(Slot::UNUSABLE);
        let earlier = writer.index.get(slots[0].key)?;
        let elsewhere = |it: &Slot| (it.pack, it.offset) != (pack, slots[0].offset);
        if usable || earlier.filter(elsewhere).is_none_or(|it| sound && it.is(Slot::UNUSABLE)) {
            slots.into_iter().try_for_each(|slot| writer.set(slot))?;
        }
        writer.note_absent(&header.needs)?;
    }
    writer.has_unread |= walk.has_unread;
    match guide.filter(|it| !walk.passed.is_empty() && it.table.seed == writer.index.table.seed) {
        Some(guide) => keep_headless(writer, guide, pack, &walk.passed),
        None => Ok(()),
    }
}

/// Only their slots say where the records with destroyed headers lie, so a new index takes those over.
fn keep_headless(
    writer: &mut Writer,
    guide: &Index,
    pack: u32,
    passed: &[Range<u64>],
) -> io::Result<()> {
    let is_hidden = |slot: &&Slot| {
        let is_passed = passed.iter().any(|range| range.contains(&slot.offset.into()));
        slot.pack == pack && is_passed && !slot.is(Slot::SHAPE | Slot::SUPPLEMENT)
    };
    let mut hidden: Vec<Slot> = Vec::new();
    let _as_far_as_it_can_be_read = guide.walk(|slots| {
        hidden.extend(slots.iter().filter(is_hidden));
        Ok(())
    });
    for slot in hidden {
        if writer.index.get(slot.key)?.is_none_or(|it| it == Slot::of_absent(it.key)) {
            writer.set(slot.condemned())?;
        }
    }
    Ok(())
}
