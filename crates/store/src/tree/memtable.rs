//! A tree's recent changes. Each write's values are kept apart, so a reader needs no lock beyond
//! one lookup to see whole writes, and a snapshot is only a number.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use bytes::Bytes;

use super::{Entries, Entry, Head, Keys, Sequence, head_of};

/// The map's and the allocator's share of a change.
const CHANGE_OVERHEAD_BYTES: usize = 160;
/// A scan takes this many keys at most each time that it has the lock, and starts with few.
const BATCH_KEYS_MAX: usize = 256;

type Changes = BTreeMap<Key, History>;

/// Ordered as its bytes are.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    head: Head,
    bytes: Box<[u8]>,
}

impl From<&[u8]> for Key {
    fn from(bytes: &[u8]) -> Key {
        Key { head: head_of(bytes), bytes: bytes.into() }
    }
}

#[derive(Default)]
pub(crate) struct Memtable(RwLock<Changes>);

struct Version {
    sequence: Sequence,
    value: Option<Box<[u8]>>,
}

struct History {
    latest: Version,
    /// Oldest first.
    earlier: Vec<Version>,
}

impl History {
    fn value(&self, as_of: Sequence) -> Option<Option<Bytes>> {
        let mut versions = std::iter::once(&self.latest).chain(self.earlier.iter().rev());
        let version = versions.find(|version| version.sequence <= as_of)?;
        Some(version.value.as_deref().map(Bytes::copy_from_slice))
    }
}

impl Memtable {
    fn changes(&self) -> RwLockReadGuard<'_, Changes> {
        self.0.read().expect("nothing follows a panic in the store")
    }

    pub fn is_empty(&self) -> bool {
        self.changes().is_empty()
    }

    /// None if the key was not changed here.
    pub fn get(&self, key: &[u8], as_of: Sequence) -> Option<Option<Bytes>> {
        self.changes().get(&key.into())?.value(as_of)
    }

    /// Returns the memory that it took.
    pub fn set(&self, key: &[u8], value: Option<&[u8]>, sequence: Sequence) -> usize {
        use std::collections::btree_map::Entry::{Occupied, Vacant};
        let value_bytes = |value: Option<&[u8]>| value.map_or(0, <[u8]>::len);
        let (bytes, version) =
            (value_bytes(value), Version { sequence, value: value.map(Box::from) });
        match self.0.write().expect("nothing follows a panic in the store").entry(key.into()) {
            Vacant(place) => {
                place.insert(History { latest: version, earlier: Vec::new() });
                CHANGE_OVERHEAD_BYTES + key.len() + bytes
            }
            Occupied(history) => {
                let history = history.into_mut();
                let replaced = std::mem::replace(&mut history.latest, version);
                if replaced.sequence == sequence {
                    return bytes.saturating_sub(value_bytes(replaced.value.as_deref()));
                }
                history.earlier.push(replaced);
                CHANGE_OVERHEAD_BYTES + bytes
            }
        }
    }

    pub fn entries(self: &Arc<Self>, keys: Keys, as_of: Sequence) -> Entries {
        let (memtable, mut batch_keys) = (self.clone(), 1);
        let mut next = Some(Included(Key::from(&*keys.start)));
        let batches = std::iter::from_fn(move || {
            let (changes, start) = (memtable.changes(), next.take()?);
            batch_keys = (2 * batch_keys).min(BATCH_KEYS_MAX);
            let found =
                changes.range((start, Unbounded)).take_while(|(key, _)| !keys.ends_by(&key.bytes));
            let found: Vec<_> = found.take(batch_keys).collect();
            next = found.get(batch_keys - 1).map(|(key, _)| Excluded((*key).clone()));
            let entries = found.into_iter().filter_map(|(key, history)| {
                Some(Ok(Entry {
                    value: history.value(as_of)?,
                    key: Bytes::copy_from_slice(&key.bytes),
                }))
            });
            Some(entries.collect::<Vec<_>>())
        });
        Box::new(batches.flatten())
    }
}
