//! Sorted rows in layers: recent changes in memory, over runs that never change on the disk.
//!
//! The newest layer that has an entry for a key decides. A deletion is an entry too, until no older
//! layer can hold its key.

mod cache;
mod changes;
mod filter;
mod memtable;
mod merged;
mod run;
mod segment;
mod summary;

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use torpor_state::{DiskError, Row};

pub(crate) use self::cache::SummaryCache;
pub(crate) use self::changes::Changes;
use self::filter::Probe;
pub(crate) use self::memtable::Memtable;
pub(crate) use self::merged::Merged;
pub(crate) use self::run::{Run, RunWriter, Totals};
pub(crate) use self::segment::Segment;
use crate::disk::lock;
use crate::volume::Source;

/// The largest value that a tree remembers having read.
const KEPT_BYTES_MAX: usize = 256;

/// Without a value, a deletion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub key: Bytes,
    pub value: Option<Bytes>,
}

/// In the order of their keys.
pub(crate) type Entries = Box<dyn Iterator<Item = Result<Entry, DiskError>> + Send>;

/// The keys from `start` on and before `end`.
#[derive(Clone, Default)]
pub(crate) struct Keys {
    pub start: Bytes,
    pub end: Option<Bytes>,
}

impl Keys {
    fn ends_by(&self, key: &[u8]) -> bool {
        self.end.as_ref().is_some_and(|end| **end <= *key)
    }
}

/// A key's first bytes. Where two heads differ they order their keys, with no pointer to follow.
type Head = [u64; 2];

fn head_of(key: &[u8]) -> Head {
    let mut head = [[0; 8]; 2];
    let padded = head.as_flattened_mut();
    let length = key.len().min(padded.len());
    padded[..length].copy_from_slice(&key[..length]);
    head.map(u64::from_be_bytes)
}

/// Counts the writes of one process. A reader sees the changes up to its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Sequence(pub u64);

/// Stays with a tree when its table is renamed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TreeId(pub u64);

#[derive(Clone)]
pub(crate) struct Tree {
    pub id: TreeId,
    pub active: Arc<Memtable>,
    /// A checkpoint is making a run of it.
    pub frozen: Option<Arc<Memtable>>,
    /// Newest first.
    runs: Vec<Arc<Run>>,
    /// What those said last. An entry reads a row several times, and its leader has read it just before.
    last_read: Arc<Mutex<Option<Entry>>>,
    /// As of the latest write, no row lies before this key. Without it, a tree that is used as a
    /// queue would have its writer pass over all earlier deletions to find the first row.
    pub floor: Arc<Mutex<Bytes>>,
}

impl Tree {
    pub fn new(id: TreeId, runs: Vec<Arc<Run>>, floor: Bytes) -> Tree {
        let (active, frozen, last_read) = Default::default();
        Tree { id, active, frozen, runs, last_read, floor: Arc::new(Mutex::new(floor)) }
    }

    fn memtables(&self) -> impl Iterator<Item = &Arc<Memtable>> {
        std::iter::once(&self.active).chain(&self.frozen)
    }

    pub fn get(
        &self,
        key: &[u8],
        as_of: Sequence,
        source: Source,
    ) -> Result<Option<Bytes>, DiskError> {
        if let Some(value) = self.memtables().find_map(|memtable| memtable.get(key, as_of)) {
            return Ok(value);
        }
        let last = || self.last_read.try_lock().ok();
        if let Some(known) =
            last().and_then(|last| last.as_ref().filter(|known| known.key == key).cloned())
        {
            return Ok(known.value);
        }
        let probe = Probe::of_key(key);
        let mut found = self.runs.iter().filter_map(|run| run.get(key, probe, source).transpose());
        let value = found.next().transpose()?.flatten();
        if let Some(mut last) =
            last().filter(|_| value.as_ref().is_none_or(|it| it.len() <= KEPT_BYTES_MAX))
        {
            *last = Some(Entry { key: Bytes::copy_from_slice(key), value: value.clone() });
        }
        Ok(value)
    }

    pub fn runs(&self) -> &[Arc<Run>] {
        &self.runs
    }

    pub fn set_runs(&mut self, runs: Vec<Arc<Run>>) {
        (self.runs, self.last_read) = (runs, Arc::default());
    }

    /// The rows and the deletions.
    pub fn entries(&self, keys: &Keys, as_of: Sequence, source: Source) -> Merged {
        let in_memory = self.memtables().map(|memtable| memtable.entries(keys.clone(), as_of));
        let on_disk = self.runs.iter().map(|run| run.entries(keys.clone(), source));
        Merged::new(in_memory.chain(on_disk))
    }

    pub fn rows(
        &self,
        keys: &Keys,
        as_of: Sequence,
    ) -> impl Iterator<Item = Result<Row, DiskError>> + use<> {
        let row = |Entry { key, value }| Some(Row { key, value: value? });
        self.entries(keys, as_of, Source::Cache).filter_map(move |entry| entry.map(row).transpose())
    }

    /// The first `limit` rows among `keys`, for the writer alone.
    pub fn latest_rows(&self, keys: Keys, limit: usize) -> Result<Vec<Row>, DiskError> {
        let mut floor = lock(&self.floor);
        let from_floor = keys.start <= *floor;
        let keys = Keys { start: keys.start.max(floor.clone()), end: keys.end };
        let rows = self.rows(&keys, Sequence(u64::MAX)).take(limit);
        let rows = rows.collect::<Result<Vec<_>, _>>()?;
        if let Some(first) = rows.first().map(|row| &row.key).or(keys.end.as_ref())
            && from_floor
            && limit > 0
            && *first > *floor
        {
            *floor = Bytes::copy_from_slice(first);
        }
        Ok(rows)
    }

    /// Returns the memory that it took.
    pub fn set(&self, key: &[u8], value: Option<&[u8]>, sequence: Sequence) -> usize {
        let mut floor = lock(&self.floor);
        if value.is_some() && *key < **floor {
            *floor = Bytes::copy_from_slice(key);
        }
        self.active.set(key, value, sequence)
    }
}
