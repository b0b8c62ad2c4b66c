//! Finding records whose slots are lost.
//!
//! A slot that is damaged or zeroed looks empty, as does that of a record which a collection has dropped.
//! Only whoever names records can tell the two apart. So the packs are searched when a name is missed,
//! and each pack before it is deleted.

use std::collections::HashMap;
use std::fs::File;
use std::io;

use torpor_model::Digest;

use crate::index::Slot;
use crate::layout;
use crate::packs::{Packs, lock};
use crate::record::Header;
use crate::walk::Walk;

/// The bytes of a pack that may hide more records.
#[derive(PartialEq)]
enum Gaps {
    None,
    Damaged,
    Unread,
}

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
        let mut has_unread = false;
        // What others need comes first.
        for shared in [true, false] {
            for &pack in packs.keys() {
                let gaps = self.each_unindexed(pack, |offset, header| {
                    let is_due = header.shared == shared
                        && header.needs.iter().all(|need| self.slot(*need).is_some());
                    found += u64::from(is_due && self.index_again(pack, offset, &header)?);
                    Ok(())
                });
                has_unread |= !matches!(gaps, Ok(Gaps::None | Gaps::Damaged));
                gaps.inspect_err(|_| self.note_unread(true))?;
            }
        }
        self.note_unread(has_unread);
        Ok(found)
    }

    fn note_unread(&self, has_unread: bool) {
        _ = self.write(|writer| Ok(std::mem::replace(&mut writer.has_unread, has_unread)));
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
            let gaps = self.each_unindexed(pack, |offset, header| {
                match table.key(header.name).high {
                    key if named(key) || (needs_all && header.shared) => {
                        index_again(pack, offset, &header)?;
                    }
                    key if header.shared => shared.push((key, pack, offset, header)),
                    _ => {}
                }
                Ok(())
            })?;
            with_gaps.extend((gaps != Gaps::None).then_some(pack));
        }
        let mut unneeded: HashMap<_, _> = shared.iter().map(|(key, ..)| (*key, ())).collect();
        self.spare_needed(&mut unneeded)?;
        for (_, pack, offset, header) in shared.iter().filter(|it| !unneeded.contains_key(&it.0)) {
            index_again(*pack, *offset, header)?;
        }
        Ok([with_gaps, unreadable].concat())
    }

    fn each_unindexed(
        &self,
        pack: u32,
        mut visit: impl FnMut(u64, Header) -> io::Result<()>,
    ) -> io::Result<Gaps> {
        let (file, guide) = match File::open(layout::pack_path(&self.dir, pack)) {
            Ok(file) => (file, self.index()),
            Err(error) if layout::may_pass(&error) => return Ok(Gaps::Unread),
            Err(_) => return Ok(Gaps::Damaged),
        };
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
        Ok(match walk.passed[..] {
            _ if walk.has_unread => Gaps::Unread,
            [] => Gaps::None,
            _ => Gaps::Damaged,
        })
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
