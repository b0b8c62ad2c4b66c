//! Finding records whose slots are lost.
//!
//! A slot that is damaged or zeroed looks empty, as does that of a record which a collection has dropped.
//! Only whoever names records can tell the two apart. So the packs are searched when a name is missed,
//! and each pack before it is deleted.

use std::collections::HashMap;
use std::io;

use torpor_model::Digest;

use crate::index::Slot;
use crate::packs::{Packs, lock};
use crate::record::Header;
use crate::walk::Walk;

impl Packs {
    /// Whether the index knows where a record lies, and all that it needs.
    pub fn is_indexed(&self, name: Digest) -> bool {
        let header = |name| self.header(self.slot(name)?);
        header(name).is_some_and(|it| it.needs.into_iter().all(|need| header(need).is_some()))
    }

    /// Reads every header, and gives each sound record that has no slot one again. Those that a collection
    /// had dropped are left to the next. Returns how many it found.
    pub fn search(&self) -> io::Result<u64> {
        let _no_pack_goes = lock(&self.collecting);
        let (packs, mut found) = (self.write(|writer| Ok(writer.packs.clone()))?, 0);
        // What others need comes first.
        for shared in [true, false] {
            for &pack in packs.keys() {
                self.each_unindexed(pack, |offset, header| {
                    let is_due = header.shared == shared
                        && header.needs.iter().all(|need| self.slot(*need).is_some());
                    found += u64::from(is_due && self.index_again(pack, offset, &header)?);
                    Ok(())
                })?;
            }
        }
        Ok(found)
    }

    /// Gives slots again to those records in `packs` that are `named`, or shared and needed. With
    /// `needs_all`, every shared one is. Returns the packs that may hold more of those, as some
    /// of their bytes cannot be read.
    pub(crate) fn rescue(
        &self,
        packs: &[u32],
        named: impl Fn(u64) -> bool,
        needs_all: bool,
    ) -> io::Result<Vec<u32>> {
        let (table, mut shared, mut with_gaps) = (self.index().table, Vec::new(), Vec::new());
        let mut unreadable = Vec::new();
        let mut index_again = |pack, offset, header: &Header| {
            self.index_again(pack, offset, header)?;
            unreadable.extend((!self.has_any(header.name)).then_some(pack));
            io::Result::Ok(())
        };
        for &pack in packs {
            let has_gap = self.each_unindexed(pack, |offset, header| {
                match table.key(header.name).high {
                    key if named(key) || (needs_all && header.shared) => {
                        index_again(pack, offset, &header)?;
                    }
                    key if header.shared => shared.push((key, pack, offset, header)),
                    _ => {}
                }
                Ok(())
            })?;
            with_gaps.extend(has_gap.then_some(pack));
        }
        let mut unneeded: HashMap<_, _> = shared.iter().map(|(key, ..)| (*key, ())).collect();
        self.spare_needed(&mut unneeded)?;
        for (_, pack, offset, header) in shared.iter().filter(|it| !unneeded.contains_key(&it.0)) {
            index_again(*pack, *offset, header)?;
        }
        Ok([with_gaps, unreadable].concat())
    }

    /// Returns whether the pack has bytes that may hide more.
    fn each_unindexed(
        &self,
        pack: u32,
        mut visit: impl FnMut(u64, Header) -> io::Result<()>,
    ) -> io::Result<bool> {
        let (Some(file), guide) = (self.pack(pack), self.index()) else { return Ok(true) };
        let length = self.write(|writer| Ok(writer.packs.get(&pack).copied().unwrap_or(0)))?;
        let mut walk = Walk::new(&file, pack, 0, Some(&guide))?;
        // What lies beyond is being written.
        for (offset, header) in walk.by_ref().take_while(|(offset, _)| *offset < length) {
            let is_lost = |slot: Slot| {
                let is_elsewhere = (slot.pack, u64::from(slot.offset)) != (pack, offset);
                is_elsewhere && (slot.is(Slot::UNUSABLE) || self.header(slot).is_none())
            };
            if self.slot(header.name).is_none_or(is_lost) {
                visit(offset, header)?;
            }
        }
        Ok(!walk.passed.is_empty())
    }

    /// Returns whether the record is sound, and better than what the index had.
    fn index_again(&self, pack: u32, offset: u64, header: &Header) -> io::Result<bool> {
        let usable = self.options.runs(header);
        let slots = self.index().table.slots(header, pack, offset, usable);
        if self.record(slots[0]).is_none_or(|record| record.verify().is_err()) {
            return Ok(false);
        }
        self.write(|writer| {
            let is_worse =
                |it: Slot| (usable && it.is(Slot::UNUSABLE)) || self.header(it).is_none();
            if !writer.index.get(slots[0].key)?.is_none_or(is_worse) {
                return Ok(false);
            }
            writer.note_absent(&header.needs)?;
            slots.into_iter().try_for_each(|slot| writer.set(slot)).map(|()| true)
        })
    }
}
