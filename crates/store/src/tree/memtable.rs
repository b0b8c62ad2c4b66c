//! A tree's recent changes. Each write's values are kept apart, so a reader needs no lock beyond
//! one lookup to see whole writes, and a snapshot is only a number.

use std::ops::Bound::{Excluded, Included};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use bytes::Bytes;

use super::{Changes, Entries, Keys, Sequence};

/// A scan takes this many keys at most each time that it has the lock, and starts with few.
const BATCH_KEYS_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Memtable(RwLock<Changes>);

impl Memtable {
    fn changes(&self) -> RwLockReadGuard<'_, Changes> {
        self.0.read().expect("nothing follows a panic in the store")
    }

    pub fn is_empty(&self) -> bool {
        self.changes().is_empty()
    }

    /// None if the key was not changed here.
    pub fn get(&self, key: &[u8], as_of: Sequence) -> Option<Option<Bytes>> {
        self.changes().get(key, as_of)
    }

    /// Returns the memory that it took.
    pub fn set(&self, key: &[u8], value: Option<&[u8]>, sequence: Sequence) -> usize {
        self.0.write().expect("nothing follows a panic in the store").set(key, value, sequence)
    }

    pub fn entries(self: &Arc<Self>, keys: Keys, as_of: Sequence) -> Entries {
        let (memtable, mut batch_keys) = (self.clone(), 1);
        let mut next = Some(Included(keys.start.clone()));
        let batches = std::iter::from_fn(move || {
            let start = next.take()?;
            batch_keys = (2 * batch_keys).min(BATCH_KEYS_MAX);
            let start = start.as_ref().map(|key| &key[..]);
            let (entries, last) = memtable.changes().batch(start, &keys, batch_keys, as_of);
            next = last.map(Excluded);
            Some(entries)
        });
        Box::new(batches.flatten().map(Ok))
    }
}
