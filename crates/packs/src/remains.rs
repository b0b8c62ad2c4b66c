//! What is left of damaged records, for code of which no whole copy can be had.
//!
//! A record whose `run` is sound still serves calls, here and on a node that is given it. It counts as
//! absent all the same, so the search for a whole copy goes on.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use torpor_model::Digest;

use crate::index::Slot;
use crate::packs::{Packs, lock};
use crate::record::{HEADER_BYTES, Header, MAGIC, Record};
use crate::walk::Walk;

/// About a hundred bytes of memory each.
const STRAYS_MAX: usize = 1 << 20;
const SCAN_BYTES: u64 = 1 << 20;

/// What looks like records, in the parts of packs that no walk reaches. A tenant's bytes may look so too.
/// So these are good only for putting an upload together again, whose digest must then be checked.
#[derive(Default)]
pub struct Strays(HashMap<Digest, (u32, u64)>);

impl Strays {
    pub fn get(&self, name: Digest, packs: &Packs) -> Option<Record> {
        let &(pack, offset) = self.0.get(&name)?;
        read_mended(&packs.pack(pack)?, offset)
    }

    /// Returns where the record ends, if a sound one starts at `offset`.
    fn add(&mut self, file: &File, pack: u32, offset: u64) -> Option<u64> {
        let record = read_mended(file, offset).filter(|record| record.verify().is_ok())?;
        self.0.insert(record.name(), (pack, offset));
        Some(offset + record.bytes().len() as u64)
    }
}

impl Packs {
    /// Whether the index has a place for the record, in whatever state that is.
    pub fn has_any(&self, name: Digest) -> bool {
        self.slot(name).is_some_and(|slot| slot != Slot::of_absent(slot.key))
    }

    /// Whatever is left of a record, which may be damaged or for another engine.
    pub fn salvage(&self, name: Digest) -> Option<Record> {
        let (slot, record) = self.read(name)?;
        let mended = || read_mended(&self.pack(slot.pack)?, slot.offset.into());
        record.or_else(|| mended().filter(|record| record.name() == name))
    }

    /// What is left of a record, if a cell host can run that.
    pub fn remains(&self, name: Digest) -> Option<Record> {
        self.slot(name).filter(|slot| slot.may_run())?;
        self.salvage(name).filter(|record| record.verify_run().is_ok())
    }

    /// Keeps those of another node's [remains](Packs::remains) that can run here, unless something of
    /// them is here. What they need must have been given before.
    pub fn keep_remains(&self, mut records: Vec<Record>) -> io::Result<usize> {
        records.retain(|it| self.options.runs(it.header()) && it.verify_run().is_ok());
        self.keep_unusable(records, |record| {
            let may_run = |need: &Digest| self.slot(*need).is_some_and(Slot::may_run);
            !self.has_any(record.name()) && record.header().needs.iter().all(may_run)
        })
    }

    /// Stores those that are due once no other write can interfere, and returns how many.
    pub(crate) fn keep_unusable(
        &self,
        mut records: Vec<Record>,
        is_due: impl Fn(&Record) -> bool,
    ) -> io::Result<usize> {
        self.write(|writer| {
            records.retain(|record| {
                let needs = &record.header().needs;
                needs.iter().chain([&record.name()]).for_each(|name| _ = self.claim(*name));
                is_due(record)
            });
            if !records.is_empty() {
                self.check_room(&records)?;
            }
            writer.append(&records).map(|()| records.len())
        })
    }

    /// Reads every header, and all bytes between a damaged one and the next that a walk finds.
    pub fn strays(&self) -> io::Result<Strays> {
        let _no_pack_goes = lock(&self.collecting);
        let (packs, mut strays) = (self.write(|it| Ok(it.packs.clone()))?, Strays::default());
        for pack in packs.into_keys() {
            let (Some(file), guide) = (self.pack(pack), self.index()) else { continue };
            let mut walk = Walk::new(&file, pack, 0, Some(&guide))?;
            walk.by_ref().for_each(drop);
            for passed in walk.passed {
                let mut next = Some(passed.start);
                while let Some(offset) = next.filter(|_| strays.0.len() < STRAYS_MAX) {
                    // What lies within a sound record is a tenant's.
                    let from = strays.add(&file, pack, offset).unwrap_or(offset + 1);
                    next = find_magic(&file, from, passed.end)?;
                }
            }
        }
        Ok(strays)
    }
}

fn find_magic(file: &File, mut from: u64, end: u64) -> io::Result<Option<u64>> {
    // Most often the next record follows at once.
    let mut most = HEADER_BYTES as u64;
    while from + HEADER_BYTES as u64 <= end {
        let mut bytes = vec![0; most.min(end - from) as usize];
        file.read_exact_at(&mut bytes, from)?;
        if let Some(place) = memchr::memmem::find(&bytes, &MAGIC) {
            return Ok(Some(from + place as u64));
        }
        from += (bytes.len() - MAGIC.len() + 1) as u64;
        most = SCAN_BYTES.min(2 * most);
    }
    Ok(None)
}

/// The record at `offset`, even if one bit of its header is flipped.
pub(crate) fn read_mended(pack: &File, offset: u64) -> Option<Record> {
    let mut header = [0; HEADER_BYTES];
    pack.read_exact_at(&mut header, offset).ok()?;
    let length = Header::mend(&mut header)?.record_bytes();
    // The length may be a tenant's invention.
    pack.metadata().ok().filter(|it| offset + length as u64 <= it.len())?;
    let mut bytes = vec![0; length];
    pack.read_exact_at(&mut bytes, offset).ok()?;
    bytes[..HEADER_BYTES].copy_from_slice(&header);
    Record::take(&mut bytes.into()).ok()
}
