//! What the packs have of the uploaded bytes. Native code can be made again from those, so a record holds
//! them even if its native code is damaged or for another engine.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;

use torpor_model::Digest;

use crate::index::Slot;
use crate::layout;
use crate::packs::Packs;
use crate::record::Record;

impl Packs {
    /// Whether this one record holds its share of an upload, as far as is known.
    pub fn holds_upload(&self, name: Digest) -> bool {
        match self.slot(name) {
            Some(slot) if slot.is(Slot::DAMAGED) => self.with_upload(name).is_some(),
            _ => self.has_any(name),
        }
    }

    /// Gives a test of whether a record does, and all that it needs too.
    pub fn whole_uploads(&self) -> impl FnMut(Digest) -> bool {
        let mut shared = HashMap::new();
        move |name| {
            let mut holds =
                |need: &Digest| *shared.entry(*need).or_insert_with(|| self.holds_upload(*need));
            match self.slot(name).is_some_and(|slot| slot.is(Slot::NEEDS)) {
                true => self
                    .with_upload(name)
                    .is_some_and(|it| it.header().needs.iter().all(&mut holds)),
                false => self.holds_upload(name),
            }
        }
    }

    /// The record, if it holds its share of an upload. If it proves not to, it counts as damaged from then on.
    pub fn with_upload(&self, name: Digest) -> Option<Record> {
        let slot = self.slot(name).filter(|_| self.has_any(name))?;
        let record = self.salvage(name).filter(has_upload);
        if record.is_none() && !slot.is(Slot::DAMAGED) {
            self.condemn(slot);
        }
        record
    }

    /// Whether reading the record gives an error that may pass, so that nobody knows what it holds.
    pub fn fails_to_read(&self, name: Digest) -> bool {
        let read = |slot: Slot| {
            let pack = File::open(layout::pack_path(&self.dir, slot.pack))?;
            pack.read_exact_at(&mut vec![0; slot.record_bytes as usize], slot.offset.into())
        };
        match self.try_slot(name) {
            Ok(Some(slot)) => read(slot).is_err_and(|error| layout::may_pass(&error)),
            Ok(None) => self.has_unread.load(Ordering::SeqCst),
            Err(_) => true,
        }
    }

    /// Keeps another node's records [with uploads](Packs::with_upload), where those here are worse.
    /// What they need must have been given before.
    pub fn keep_uploads(&self, mut records: Vec<Record>) -> io::Result<()> {
        records.retain(|record| has_upload(record) && !self.holds_upload(record.name()));
        let is_due = |record: &Record| {
            !self.has(record.name()) && record.header().needs.iter().all(|it| self.has_any(*it))
        };
        self.keep_unusable(records, is_due).map(drop)
    }
}

fn has_upload(record: &Record) -> bool {
    record.verify().is_ok() || (record.header().engine.is_some() && record.rest().is_ok())
}
