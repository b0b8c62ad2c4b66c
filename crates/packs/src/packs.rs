//! The one owner of a code folder. Everything here blocks, and any thread may call it.
//!
//! Lookups wait for no write and no sync.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::rand::{GetRandomFlags, getrandom};
use torpor_model::Digest;

use crate::index::{self, Index, Slot};
use crate::layout;
use crate::open::{self, Checkpoint, Notes};
use crate::put::{Answer, SPARE_PARTS};
use crate::record::{Header, Record};
use crate::writer::Writer;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The fingerprint of this node's engine. Native code for another is kept, but is unusable.
    pub engine: u64,
    /// A pack takes no more records once it is this long.
    pub pack_bytes: u32,
    /// Code leaves this much of the disk to the node's other files, and to compaction.
    pub spare_bytes: u64,
}

impl Options {
    pub fn new(engine: u64) -> Options {
        Options { engine, pack_bytes: 128 << 20, spare_bytes: 512 << 20 }
    }

    /// Keeps packs so short that the spare part of a disk of this size can compact one.
    pub fn within(self, disk_bytes: u64) -> Options {
        let most = (disk_bytes / SPARE_PARTS / 2).min(self.pack_bytes.into());
        Options { pack_bytes: most as u32, ..self }
    }

    pub(crate) fn runs(&self, header: &Header) -> bool {
        header.engine.is_none_or(|engine| engine == self.engine)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    pub packs: usize,
    pub bytes: u64,
}

/// Its locks are taken in the order of its fields.
pub struct Packs {
    pub(crate) dir: PathBuf,
    pub(crate) options: Options,
    /// What scrubs took for padding in the packs that they are in: its pack and start, and its end.
    pub(crate) paddings: Mutex<BTreeMap<(u32, u64), u64>>,
    /// Held by a collection, and by a search.
    pub(crate) collecting: Mutex<()>,
    /// As the last checkpoint has them. Held while one is written.
    stored_notes: Mutex<Notes>,
    writer: Mutex<Writer>,
    /// At most one entry for each thread.
    pub(crate) waiting: Mutex<Vec<(Vec<Record>, Answer)>>,
    /// What was stored or claimed since a collection began, while one is under way.
    pub(crate) claimed: Mutex<Option<HashSet<u64>>>,
    /// The writer's, for those who must not wait for it.
    index: Mutex<Arc<Index>>,
    pub(crate) notes: Mutex<Notes>,
    found_damage: AtomicBool,
    /// The writer's too.
    pub(crate) has_unread: AtomicBool,
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl Packs {
    /// Makes the folder if need be. The caller must keep other writers out of it.
    pub fn open(dir: &Path, options: Options) -> io::Result<Packs> {
        let mut seed = [0; 8];
        getrandom(&mut seed, GetRandomFlags::empty())?;
        // With the old seed, a new index can take over slots whose names are lost.
        let seed = Index::open(dir).map_or(u64::from_le_bytes(seed), |old| old.table.seed);
        let open = |afresh| open::open(dir, options, seed, afresh);
        let (writer, notes) = match open(false) {
            Err(error) if index::is_unreadable(&error) => open(true)?,
            opened => opened?,
        };
        Ok(Packs {
            dir: dir.to_owned(),
            options,
            paddings: Mutex::default(),
            collecting: Mutex::default(),
            stored_notes: Mutex::new(notes),
            waiting: Mutex::default(),
            claimed: Mutex::default(),
            index: Mutex::new(writer.index.clone()),
            has_unread: writer.has_unread.into(),
            writer: Mutex::new(writer),
            notes: Mutex::new(notes),
            found_damage: false.into(),
        })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// False if records may have been lost or have become unusable, until [`Packs::set_complete`].
    pub fn is_complete(&self) -> bool {
        lock(&self.notes).complete
    }

    pub fn set_complete(&self) {
        lock(&self.notes).complete = true;
    }

    /// Whether a record was found damaged, or the folder deleted, since this was last asked.
    pub fn take_damage(&self) -> bool {
        self.found_damage.swap(false, Ordering::Relaxed)
    }

    /// Whether a record is durable and, as far as is known, usable.
    pub fn has(&self, name: Digest) -> bool {
        self.slot(name).is_some_and(|slot| !slot.is(Slot::UNUSABLE))
    }

    /// Like [`Packs::has`], and a collection that is under way will keep the record.
    pub fn claim(&self, name: Digest) -> bool {
        let key = self.index().table.key(name);
        lock(&self.claimed).iter_mut().for_each(|claimed| _ = claimed.insert(key.high));
        self.has(name)
    }

    pub fn size_bytes(&self, name: Digest) -> Option<usize> {
        self.slot(name).map(|slot| slot.record_bytes as usize)
    }

    /// A record that is sound and usable, with all that it needs. If it proves not to be, it counts as
    /// absent from then on.
    pub fn get(&self, name: Digest) -> Option<Record> {
        let (slot, record) = self.read(name)?;
        let record = record.filter(|record| self.is_whole(record));
        if record.is_none() {
            self.condemn(slot);
        }
        record.filter(|_| !slot.is(Slot::UNUSABLE))
    }

    fn is_whole(&self, record: &Record) -> bool {
        record.verify().is_ok() && !record.header().needs.iter().any(|need| self.lacks(*need))
    }

    /// Unlike the opposite of [`Packs::has`], this is false if the index cannot be read.
    pub(crate) fn lacks(&self, name: Digest) -> bool {
        self.try_slot(name).is_ok_and(|slot| slot.is_none_or(|it| it.is(Slot::UNUSABLE)))
    }

    /// The names of a few shared records that have this shape.
    pub fn of_shape(&self, shape: Digest) -> Vec<Digest> {
        let index = self.index();
        let high = index.table.shape_high(shape);
        let Ok(bucket) = index.bucket(high) else { return Vec::new() };
        let headers = index::matching(&bucket, high).filter_map(|(_, slot)| self.header(slot));
        let names = headers.filter(|it| it.shape == Some(shape)).map(|header| header.name);
        names.filter(|name| self.has(*name)).collect()
    }

    /// Syncs the index, so that the next start has less to read. Writes nothing if nothing changed.
    /// It also notices a pack that is gone or cut short, and an index that stays unreadable.
    pub fn checkpoint(&self) -> io::Result<()> {
        let mut stored_notes = lock(&self.stored_notes);
        let is_any_cut = lock(&self.writer).look_for_packs();
        let (checkpoint, index, changed) = self.write(|writer| {
            if writer.doubts_index {
                open::index_again(writer)?;
                (writer.doubts_index, writer.changed) = (false, true);
            }
            let checkpoint = Checkpoint::of(writer, *lock(&self.notes));
            Ok((checkpoint, writer.index.clone(), std::mem::take(&mut writer.changed)))
        })?;
        if changed || checkpoint.notes != *stored_notes {
            index.file.sync_data().inspect_err(|_| lock(&self.writer).doubts_index = true)?;
            checkpoint.store(&self.dir).inspect_err(|error| {
                let writer = &mut *lock(&self.writer);
                writer.changed = true;
                // Writing slots again would bring back what a collection has dropped to make room.
                writer.doubts_index |= !layout::is_full(error);
            })?;
            *stored_notes = checkpoint.notes;
        }
        if is_any_cut { self.condemn_beyond_ends() } else { Ok(()) }
    }

    /// Brings the index into the page cache, which leaves a wake with one read from the disk.
    pub fn read_index_ahead(&self) -> io::Result<()> {
        self.index().walk(|_| Ok(()))
    }

    pub fn holding(&self) -> Holding {
        let packs = &lock(&self.writer).packs;
        Holding { packs: packs.len(), bytes: packs.values().sum() }
    }

    pub(crate) fn write<T>(
        &self,
        work: impl FnOnce(&mut Writer) -> io::Result<T>,
    ) -> io::Result<T> {
        let writer = &mut *lock(&self.writer);
        if writer.is_orphaned() {
            // The seed stays, because a collection that is under way holds keys.
            let (newest, seed) = (writer.newest, writer.index.table.seed);
            (*writer, *lock(&self.notes)) = open::open(&self.dir, self.options, seed, true)?;
            writer.newest = writer.newest.max(newest);
            self.has_unread.store(writer.has_unread, Ordering::SeqCst);
            *lock(&self.index) = writer.index.clone();
            self.found_damage.store(true, Ordering::Relaxed);
        }
        let result = work(writer);
        self.has_unread.store(writer.has_unread, Ordering::SeqCst);
        *lock(&self.index) = writer.index.clone();
        result
    }

    pub(crate) fn index(&self) -> Arc<Index> {
        lock(&self.index).clone()
    }

    /// A slot that cannot be read counts as none, so nothing may be replaced or deleted on this answer.
    pub(crate) fn slot(&self, name: Digest) -> Option<Slot> {
        self.try_slot(name).ok()?
    }

    pub(crate) fn try_slot(&self, name: Digest) -> io::Result<Option<Slot>> {
        let index = self.index();
        index.get(index.table.key(name))
    }

    pub(crate) fn read(&self, name: Digest) -> Option<(Slot, Option<Record>)> {
        let attempt = || {
            let slot = self.slot(name)?;
            Some((slot, self.record(slot).filter(|record| record.name() == name)))
        };
        // Compaction may have moved the record just then.
        attempt().filter(|(_, record)| record.is_some()).or_else(attempt)
    }

    pub(crate) fn record(&self, slot: Slot) -> Option<Record> {
        layout::read_record(&self.pack(slot.pack)?, slot.offset.into(), slot.record_bytes as usize)
    }

    pub(crate) fn header(&self, slot: Slot) -> Option<Header> {
        layout::read_header(&self.pack(slot.pack)?, slot.offset.into())
    }

    pub(crate) fn pack(&self, pack: u32) -> Option<File> {
        File::open(layout::pack_path(&self.dir, pack)).ok()
    }

    /// Marks a record as unusable, unless it has been replaced. Returns whether code is newly lost.
    pub(crate) fn condemn(&self, slot: Slot) -> bool {
        let condemn = |writer: &mut Writer| match writer.index.get(slot.key)? == Some(slot) {
            true => writer.set(slot.condemned()).map(|()| true),
            false => Ok(false),
        };
        let news = !slot.is(Slot::DAMAGED)
            && slot != Slot::of_absent(slot.key)
            && self.write(condemn).unwrap_or(false)
            && !slot.is(Slot::SUPPLEMENT);
        self.found_damage.fetch_or(news, Ordering::Relaxed);
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Codec, Draft};

    fn record(name: &[u8], shared: bool, needs: &[Digest]) -> Record {
        let (name, run, run_codec, rest) = (Digest::of(name), b"run", Codec::Raw, b"rest");
        Draft { name, engine: None, shared, shape: None, needs, run, run_codec, rest }.seal()
    }

    /// With a shared record, and one that needs it. No read of its index succeeds.
    fn unreadable(dir: &Path) -> (Packs, Record) {
        let (packs, shared) =
            (Packs::open(dir, Options::new(1)).unwrap(), record(b"shared", true, &[]));
        let needing = record(b"needing", false, &[shared.name()]);
        packs.put(&[shared, needing.clone()]).unwrap();
        let file = File::options().write(true).open(layout::index_path(dir)).unwrap();
        let index = Arc::new(Index::new(file, packs.index().table));
        packs.write(|writer| Ok(std::mem::replace(&mut writer.index, index))).unwrap();
        (packs, needing)
    }

    #[test]
    fn a_record_is_not_damaged_because_the_slot_of_what_it_needs_cannot_be_read() {
        let dir = tempfile::tempdir().unwrap();
        let (packs, needing) = unreadable(dir.path());
        assert!(packs.is_whole(&needing));
    }

    #[test]
    fn an_index_that_stays_unreadable_is_made_again() {
        let dir = tempfile::tempdir().unwrap();
        let (packs, needing) = unreadable(dir.path());
        // A node exits for the disk's own errors.
        assert_eq!(packs.read_index_ahead().unwrap_err().raw_os_error(), None);
        packs.checkpoint().unwrap();
        assert_eq!(packs.get(needing.name()), Some(needing));
    }
}
