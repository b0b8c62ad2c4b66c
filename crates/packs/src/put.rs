//! Storing records. Those who do so at the same time share one write and one sync.
//!
//! A record is stored only once all that it needs is there.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::sync::{Arc, OnceLock};

use torpor_model::Digest;

use crate::packs::{Packs, lock};
use crate::record::Record;
use crate::writer::Writer;

/// On a small disk, one part in this many is kept free instead.
pub(crate) const SPARE_PARTS: u64 = 16;

#[derive(Clone, Debug, thiserror::Error)]
pub enum PutError {
    #[error("it needs shared code that is not here")]
    Needs(Vec<Digest>),
    #[error("it is damaged, or was compiled for another engine")]
    Unusable,
    #[error("{0}")]
    Disk(Arc<io::Error>),
}

pub(crate) type Answer = Arc<OnceLock<Result<(), PutError>>>;

impl Packs {
    /// Makes all the records durable, or says why not. A sound copy is not written again.
    pub fn put(&self, records: &[Record]) -> Result<(), PutError> {
        if !records.iter().all(|it| self.options.runs(it.header()) && it.verify().is_ok()) {
            return Err(PutError::Unusable);
        }
        // Reading a copy that is damaged condemns it.
        records.iter().for_each(|record| _ = self.get(record.name()));
        let answer = Answer::default();
        lock(&self.waiting).push((records.to_vec(), answer.clone()));
        let done = self.write(|writer| {
            let waiting = std::mem::take(&mut *lock(&self.waiting));
            self.put_together(waiting, writer);
            Ok(())
        });
        lock(&self.waiting).retain(|(_, other)| !Arc::ptr_eq(other, &answer));
        answer.get_or_init(|| done.map_err(|error| PutError::Disk(error.into()))).clone()
    }

    /// Like [`Packs::put`] for records that need nothing, but also keeps those that are unusable.
    pub fn adopt(&self, mut records: Vec<Record>) -> io::Result<()> {
        records.retain(|record| self.get(record.name()).is_none());
        self.write(|writer| writer.append(&records))
    }

    fn put_together(&self, waiting: Vec<(Vec<Record>, Answer)>, writer: &mut Writer) {
        let (mut new, mut coming, mut answers) = (Vec::new(), HashSet::new(), Vec::new());
        for (mut records, answer) in waiting {
            let given: HashSet<_> = records.iter().map(Record::name).collect();
            let needs = records.iter().flat_map(|record| &record.header().needs).copied();
            let mut lacking = needs.collect::<BTreeSet<_>>();
            lacking.retain(|need| !self.claim(*need) && !given.contains(need));
            if !lacking.is_empty() {
                _ = answer.set(Err(PutError::Needs(lacking.into_iter().collect())));
                continue;
            }
            records.retain(|record| !self.claim(record.name()));
            match records.is_empty() {
                true => _ = answer.set(Ok(())),
                false => answers.push(answer),
            }
            new.extend(records.into_iter().filter(|record| coming.insert(record.name())));
        }
        // After a crash, whatever is left of the batch has what it needs.
        new.sort_by_key(|record| !record.header().shared);
        let stored = self.check_room(&new).and_then(|()| writer.append(&new));
        let stored = stored.map_err(|error| PutError::Disk(error.into()));
        answers.iter().for_each(|answer| _ = answer.set(stored.clone()));
    }

    pub(crate) fn check_room(&self, records: &[Record]) -> io::Result<()> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        let spare = self.options.spare_bytes.min(disk.f_blocks * disk.f_frsize / SPARE_PARTS);
        let bytes: u64 = records.iter().map(|record| record.bytes().len() as u64).sum();
        let fits = bytes + spare <= disk.f_bavail * disk.f_frsize;
        if fits {
            Ok(())
        } else {
            Err(io::Error::new(io::ErrorKind::StorageFull, "the disk is full"))
        }
    }
}
