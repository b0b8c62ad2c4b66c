//! Dropping the records that nobody names, and giving their room back.
//!
//! A collection keeps what its caller marks, whatever was stored or claimed since it began, and the
//! shared records that those need, and the supplements of what is marked. Only a record tells what it needs, so all shared ones stay while one
//! that is marked cannot be found. It runs beside all other work, but not beside another collection.
//!
//! No pack goes while a record that is kept cannot be read from it: the rest of its bytes may be the only copy.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::{fs, io};

use rustix::fs::{FallocateFlags, fallocate};
use torpor_model::Digest;

use crate::index::{Slot, Table};
use crate::layout::{self, PAGE_BYTES};
use crate::packs::{Packs, lock};
use crate::record::{HEADER_BYTES, Record};
use crate::remains::read_mended;
use crate::walk::Walk;

/// A pack is rewritten once less than this part of it is in use, in percent.
const LIVE_PERCENT_MIN: u64 = 70;
/// Each start begins a pack. Beyond this many short ones, they are joined.
const SHORT_PACKS_MAX: usize = 16;
/// Moved with one sync, for which an upload may have to wait.
const MOVE_BYTES: usize = 4 << 20;
/// The slots that one walk of the index gathers for moving, but for those of one pack.
const MOVE_SLOTS_MAX: u64 = 1 << 18;

/// More than a checkpoint takes, or the blocks that a file system needs to add a file.
const MARGIN_BYTES: u64 = 1 << 20;

/// Frees so many bytes of a disk that is full, if it can.
type Lender<'a> = &'a dyn Fn(u64) -> bool;

/// The names that are in use. It takes eight bytes for each.
pub struct Marks {
    table: Table,
    keys: Vec<u64>,
    is_thorough: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Collected {
    pub records: u64,
    pub freed_bytes: u64,
}

impl Marks {
    pub fn add(&mut self, name: Digest) {
        self.keys.push(self.table.key(name).high);
    }

    /// The collection then rewrites every pack that has any garbage, however little.
    pub fn be_thorough(&mut self) {
        self.is_thorough = true;
    }

    fn sort(&mut self) {
        self.keys.sort_unstable();
        self.keys.dedup();
    }

    /// They must be in order.
    fn has(&self, key: u64) -> bool {
        self.keys.binary_search(&key).is_ok()
    }
}

impl Packs {
    /// Forgets any collection that began before.
    pub fn begin_collection(&self) -> io::Result<Marks> {
        // With the writer, so that no record is between its claims and its slot.
        self.write(|writer| {
            *lock(&self.claimed) = Some(HashSet::new());
            Ok(Marks { table: writer.index.table, keys: Vec::new(), is_thorough: false })
        })
    }

    /// The components that a collection may drop, and of which a cell host may have loaded only a part.
    pub fn unmarked_in_pieces(&self, marks: &mut Marks) -> io::Result<Vec<Digest>> {
        marks.sort();
        let mut names = Vec::new();
        let others = Slot::SHAPE | Slot::SHARED | Slot::NEEDS | Slot::SUPPLEMENT;
        self.index().walk(|slots| {
            let unmarked =
                slots.iter().filter(|slot| !slot.is(others) && !marks.has(slot.key.high));
            let headers = unmarked.filter_map(|slot| self.header(*slot));
            names.extend(headers.filter(|it| it.first_read_bytes.is_some()).map(|it| it.name));
            Ok(())
        })?;
        Ok(names)
    }

    pub fn collect(&self, marks: Marks) -> io::Result<Collected> {
        self.collect_with(marks, &|_| false)
    }

    /// It takes some room to free room. On a full disk `lend` is asked for so many bytes.
    pub fn collect_with(&self, mut marks: Marks, lend: Lender) -> io::Result<Collected> {
        let _alone = lock(&self.collecting);
        marks.sort();
        let lacks_named = with_room(lend, 0, || self.find_marked(&marks))?;
        let (mut records, mut shared) = (0, HashMap::new());
        let unmarked = |slot: &&Slot| {
            let owner = self.supplemented_by(**slot);
            !marks.has(owner.map_or(slot.key, |name| marks.table.key(name)).high)
        };
        self.index().walk(|slots| {
            for slot in slots.iter().filter(|slot| !slot.is(Slot::SHAPE)).filter(unmarked) {
                match slot.is(Slot::SHARED) {
                    true if lacks_named => {}
                    true => _ = shared.insert(slot.key.high, *slot),
                    false => records += u64::from(self.drop_unclaimed(*slot)?),
                }
            }
            Ok(())
        })?;
        // A record must not come back after a crash without what it needs.
        with_room(lend, 0, || self.checkpoint())?;
        self.spare_needed(&mut shared)?;
        for slot in shared.into_values() {
            records += u64::from(self.drop_unclaimed(slot)?);
        }
        *lock(&self.claimed) = None;
        Ok(Collected { records, freed_bytes: self.compact(&marks, lend)? })
    }

    /// Looks in all packs for the marked records that have no slot. Returns whether any is still missing.
    fn find_marked(&self, marks: &Marks) -> io::Result<bool> {
        if !self.lacks_marked(marks)? {
            return Ok(false);
        }
        let all: Vec<_> = self.write(|writer| Ok(writer.packs.keys().copied().collect()))?;
        self.rescue(&all, |key| marks.has(key), false)?;
        self.lacks_marked(marks)
    }

    fn lacks_marked(&self, marks: &Marks) -> io::Result<bool> {
        let mut marked = 0;
        self.index().walk(|slots| {
            let is_marked = |slot: &&Slot| !slot.is(Slot::SHAPE) && marks.has(slot.key.high);
            marked += slots.iter().filter(is_marked).count();
            Ok(())
        })?;
        Ok(marked < marks.keys.len())
    }

    fn drop_unclaimed(&self, slot: Slot) -> io::Result<bool> {
        self.write(|writer| {
            let claimed = lock(&self.claimed);
            if claimed.as_ref().expect("a collection has begun").contains(&slot.key.high) {
                return Ok(false);
            }
            writer.changed = true;
            let header = slot.is(Slot::SHARED).then(|| self.header(slot)).flatten();
            let (index, offset) = (&writer.index, slot.offset.into());
            let slots = header.map(|header| index.table.slots(&header, slot.pack, offset, true));
            for of_shape in slots.iter().flatten().filter(|it| it.is(Slot::SHAPE)) {
                index.remove(*of_shape)?;
            }
            index.remove(slot)
        })
    }

    /// Takes out of `shared` all that some record needs.
    pub(crate) fn spare_needed<T>(&self, shared: &mut HashMap<u64, T>) -> io::Result<()> {
        let index = self.index();
        index.walk(|slots| {
            for slot in slots.iter().filter(|slot| slot.is(Slot::NEEDS)) {
                if shared.is_empty() {
                    break;
                }
                match self.header(*slot) {
                    Some(header) => {
                        let keys = header.needs.iter().map(|need| index.table.key(*need).high);
                        keys.for_each(|key| _ = shared.remove(&key));
                    }
                    // What it needs is unknown, and the failure to read it may pass.
                    None => shared.clear(),
                }
            }
            Ok(())
        })
    }

    /// Moves what is in use out of the packs that are wasteful or broken, and deletes those. It tries them
    /// all before it reports a failure.
    fn compact(&self, marks: &Marks, lend: Lender) -> io::Result<u64> {
        let (lengths, broken, pack_bytes) = self.write(|writer| {
            Ok((writer.packs.clone(), writer.broken.clone(), u64::from(writer.options.pack_bytes)))
        })?;
        let mut live: BTreeMap<u32, (u64, u64)> = BTreeMap::new();
        let mut padding: BTreeMap<u32, u64> = BTreeMap::new();
        let (lacks_named, mut lacks_shared) = (self.lacks_marked(marks)?, false);
        self.index().walk(|slots| {
            for slot in slots.iter().filter(|slot| !slot.is(Slot::SHAPE)) {
                lacks_shared |= *slot == Slot::of_absent(slot.key);
                let (count, bytes) = live.entry(slot.pack).or_default();
                (*count, *bytes) = (*count + 1, *bytes + u64::from(slot.record_bytes));
                *padding.entry(slot.pack).or_default() += layout::padding_max(slot.record_bytes);
            }
            Ok(())
        })?;
        let is_short = |length: u64| length < pack_bytes / SHORT_PACKS_MAX as u64;
        let joining =
            lengths.values().filter(|length| is_short(**length)).count() > SHORT_PACKS_MAX;
        let of = |pack: &u32| live.get(pack).copied().unwrap_or_default();
        let is_due = |&(pack, &length): &(&u32, &u64)| {
            let has_garbage = of(pack).1 + padding.get(pack).unwrap_or(&0) < length;
            let is_wasteful = of(pack).1 * 100 < length * LIVE_PERCENT_MIN
                || (marks.is_thorough && has_garbage && self.open_to_shrink(*pack).is_ok());
            is_wasteful || (joining && is_short(length)) || broken.contains(pack)
        };
        let mut due: Vec<_> = lengths.iter().filter(is_due).map(|(pack, _)| *pack).collect();
        self.write(|writer| {
            writer.tail.take_if(|_| due.contains(&writer.newest));
            Ok(())
        })?;
        // What is missing may lie where nothing can find it, and an operator may.
        let with_gaps = self.rescue(&due, |key| marks.has(key), lacks_named)?;
        let lacks_any = lacks_named || lacks_shared;
        due.retain(|pack| !(lacks_any && with_gaps.contains(pack)));
        // The emptiest first, because a full disk has room for nothing else.
        due.sort_by_key(|pack| of(pack).1);
        let (mut due, mut freed_bytes, mut failure) = (due.into_iter().peekable(), 0, None);
        while due.peek().is_some() {
            let (mut batch, mut batch_slots) = (Vec::new(), 0);
            while let Some(pack) = due.next_if(|_| batch_slots < MOVE_SLOTS_MAX) {
                batch.push(pack);
                batch_slots += of(&pack).0;
            }
            for (&pack, slots) in batch.iter().zip(self.slots_in(&batch)?) {
                match self.empty(pack, &slots, lend) {
                    Ok(true) => freed_bytes += lengths[&pack].saturating_sub(of(&pack).1),
                    Ok(false) => {}
                    // The others may free the room that this one needs.
                    Err(error) => failure = failure.or(Some(error)),
                }
            }
        }
        failure.map_or(Ok(freed_bytes), Err)
    }

    /// The slots of each of `packs`, in the order in which they move.
    fn slots_in(&self, packs: &[u32]) -> io::Result<Vec<Vec<Slot>>> {
        let mut held: BTreeMap<_, _> = packs.iter().map(|pack| (*pack, Vec::new())).collect();
        self.index().walk(|slots| {
            slots.iter().for_each(|slot| _ = held.get_mut(&slot.pack).map(|it| it.push(*slot)));
            Ok(())
        })?;
        let place = |slot: &Slot| (slot.is(Slot::SHAPE), slot.offset);
        held.values_mut().for_each(|slots| slots.sort_by_key(place));
        Ok(packs.iter().filter_map(|pack| held.remove(pack)).collect())
    }

    /// Returns whether the pack is gone. It takes no more records, and `slots` are all that it has.
    fn empty(&self, pack: u32, slots: &[Slot], lend: Lender) -> io::Result<bool> {
        let is_emptied = match self.move_out(pack, slots) {
            Err(error) if layout::is_full(&error) => self.cut_down(pack, lend)?,
            done => done?,
        };
        if !is_emptied {
            return Ok(false);
        }
        let length = self.write(|writer| {
            writer.changed = true;
            writer.broken.remove(&pack);
            Ok(writer.packs.remove(&pack))
        })?;
        with_room(lend, 0, || self.checkpoint()).inspect_err(|_| {
            // The next collection must find it again, or its room would be lost until a restart.
            _ = self.write(|writer| Ok(length.map(|it| writer.packs.insert(pack, it))));
        })?;
        fs::remove_file(layout::pack_path(&self.dir, pack)).map(|()| true)
    }

    /// Like [`Packs::move_out`], with little room: it moves the last few records, and cuts them off the pack.
    fn cut_down(&self, pack: u32, lend: Lender) -> io::Result<bool> {
        let mut slots = self.slots_in(&[pack])?.concat();
        let end = |slot: &Slot| u64::from(slot.offset) + u64::from(slot.record_bytes);
        let find_room = |bytes| lend(bytes) || self.hollow_out(pack, lend).is_ok();
        while let Some(length) = slots.iter().map(end).max() {
            let is_last = |slot: &mut Slot| end(slot) + MOVE_BYTES as u64 > length;
            let last: Vec<_> = slots.extract_if(.., is_last).collect();
            self.cut(pack, length, lend)?;
            if !with_room(&find_room, bytes(&last), || self.move_out(pack, &last))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// No slot may lie beyond `length`.
    fn cut(&self, pack: u32, length: u64, lend: Lender) -> io::Result<()> {
        let file = self.open_to_shrink(pack)?;
        self.write(|writer| {
            writer.changed = true;
            writer.packs.entry(pack).and_modify(|known| *known = length.min(*known));
            Ok(())
        })?;
        with_room(lend, 0, || self.checkpoint())?;
        file.set_len(length.min(length_if_alone(&file)?))
    }

    /// Frees the blocks of the records that have no slot in a pack that is due to go. That takes no room. Their
    /// headers stay, for walks.
    fn hollow_out(&self, pack: u32, lend: Lender) -> io::Result<()> {
        let file = self.open_to_shrink(pack)?;
        let slots = self.slots_in(&[pack])?.concat();
        let kept: HashSet<_> = slots.iter().map(|slot| u64::from(slot.offset)).collect();
        with_room(lend, 0, || self.checkpoint())?;
        let guide = self.index();
        for (offset, header) in Walk::new(&file, pack, 0, Some(&guide))? {
            let start = (offset + HEADER_BYTES as u64).next_multiple_of(PAGE_BYTES as u64);
            let end = offset + header.record_bytes() as u64;
            let bytes = (end - end % PAGE_BYTES as u64).saturating_sub(start);
            if bytes > 0 && !kept.contains(&offset) {
                length_if_alone(&file)?;
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&file, punch, start, bytes)?;
            }
        }
        Ok(())
    }

    fn open_to_shrink(&self, pack: u32) -> io::Result<fs::File> {
        let path = layout::pack_path(&self.dir, pack);
        let file = fs::File::options().read(true).write(true).open(path)?;
        length_if_alone(&file).map(|_| file)
    }

    /// Returns whether the pack may go. A failure to read may pass, so a record that was thought sound
    /// stays where it is until the next collection, for a repair to start from. One that cannot be read at all
    /// stays until it is replaced or dropped.
    fn move_out(&self, pack: u32, slots: &[Slot]) -> io::Result<bool> {
        let file = fs::File::open(layout::pack_path(&self.dir, pack))?;
        let (table, place) = (self.index().table, |slot: Slot| (slot.pack, slot.offset));
        let (mut slots, mut is_emptied) = (slots.iter().copied().peekable(), true);
        while slots.peek().is_some() {
            let (mut batch, mut bytes) = (Vec::<(Slot, Option<Record>)>::new(), 0);
            while let Some(slot) = slots.next_if(|_| bytes < MOVE_BYTES) {
                let (offset, length) = (slot.offset.into(), slot.record_bytes as usize);
                let is_its = |record: &Record| table.key(record.name()) == slot.key;
                let read = || read_mended(&file, offset).filter(is_its);
                let record = (!slot.is(Slot::SHAPE)).then(read).flatten();
                let is_sound = record.as_ref().is_some_and(|record| record.verify().is_ok());
                let loses_nothing = record.is_some() || slot.is(Slot::SUPPLEMENT);
                if is_sound || slot.is(Slot::SHAPE) || (slot.is(Slot::UNUSABLE) && loses_nothing) {
                    batch.push((slot, record));
                } else if self.index().get(slot.key)?.map(place) == Some(place(slot)) {
                    self.condemn(slot);
                    is_emptied = false;
                }
                bytes += length;
            }
            self.write(|writer| {
                let (mut current, mut records) = (Vec::new(), Vec::new());
                for (slot, record) in batch {
                    if writer.index.get(slot.key)?.map(place) == Some(place(slot)) {
                        current.push(slot);
                        records.extend(record);
                    }
                }
                writer.append(&records)?;
                // Those that are left are damaged supplements, or the shapes of dropped records.
                current.into_iter().try_for_each(|slot| writer.index.remove(slot).map(drop))
            })?;
        }
        Ok(is_emptied)
    }
}

/// A copy of the folder may share the file. Then none of its room can be freed.
fn length_if_alone(pack: &fs::File) -> io::Result<u64> {
    match pack.metadata()? {
        found if found.nlink() == 1 => Ok(found.len()),
        _ => Err(io::Error::new(io::ErrorKind::StorageFull, "the disk is full")),
    }
}

fn bytes(slots: &[Slot]) -> u64 {
    slots.iter().filter(|it| !it.is(Slot::SHAPE)).map(|it| u64::from(it.record_bytes)).sum()
}

/// Tries `work` once more if it found the disk full, and room for `bytes` can be had.
fn with_room<T>(lend: Lender, bytes: u64, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
    match work() {
        Err(error) if layout::is_full(&error) && lend(bytes + MARGIN_BYTES) => work(),
        done => done,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::index::Index;
    use crate::{Codec, Draft, Options};

    #[test]
    fn a_failed_read_of_the_index_deletes_no_pack() {
        let (dir, name) = (tempfile::tempdir().unwrap(), Digest::of(b"live"));
        let packs = Packs::open(dir.path(), Options::new(1)).unwrap();
        let (needs, run, run_codec, rest) = (&[], b"run", Codec::Raw, b"rest");
        let draft =
            Draft { name, engine: None, shared: false, shape: None, needs, run, run_codec, rest };
        packs.put(&[draft.seal()]).unwrap();
        let (sound, slot) = (packs.index(), packs.slot(name).unwrap());
        let file = fs::File::options().write(true).open(layout::index_path(dir.path())).unwrap();
        let give = |index| packs.write(|writer| Ok(std::mem::replace(&mut writer.index, index)));
        give(Arc::new(Index::new(file, sound.table))).unwrap();
        let emptied = packs.empty(slot.pack, &[slot], &|_| false);
        give(sound).unwrap();
        assert_eq!((emptied.ok(), packs.get(name)), (None, Some(draft.seal())));
    }
}
