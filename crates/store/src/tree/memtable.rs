//! A tree's recent changes. Each write's values are kept apart, so a reader needs no lock beyond
//! one lookup to see whole writes, and a snapshot is only a number.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use bytes::{Bytes, BytesMut};

use super::{Entries, Entry, Head, Keys, Sequence, head_of};

/// The map's and the allocator's share of a change.
const CHANGE_OVERHEAD_BYTES: usize = 160;
/// A scan takes this many keys at most each time that it has the lock, and starts with few.
const BATCH_KEYS_MAX: usize = 256;
/// Chunks grow up to this, as most trees have few changes.
const CHUNK_BYTES_MAX: usize = 32 << 10;
const SHARED_BYTES_MAX: usize = CHUNK_BYTES_MAX / 16;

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

#[derive(Default)]
struct Changes {
    /// Each key's latest place in `versions`.
    keys: BTreeMap<Key, usize>,
    versions: Vec<Version>,
    /// Small values share chunks, so that they are neither allocated, copied out nor freed one by one.
    chunk: BytesMut,
    shared_bytes: usize,
}

struct Version {
    sequence: Sequence,
    value: Option<Bytes>,
    /// The place of the one that it replaced.
    earlier: Option<usize>,
}

impl Changes {
    fn value(&self, latest: usize, as_of: Sequence) -> Option<Option<Bytes>> {
        let mut version = &self.versions[latest];
        while version.sequence > as_of {
            version = &self.versions[version.earlier?];
        }
        Some(version.value.clone())
    }

    fn keep(&mut self, value: &[u8]) -> Bytes {
        if value.len() > SHARED_BYTES_MAX {
            return Bytes::copy_from_slice(value);
        }
        self.shared_bytes += value.len();
        if self.chunk.capacity() < value.len() {
            self.chunk = BytesMut::with_capacity(self.shared_bytes.min(CHUNK_BYTES_MAX));
        }
        self.chunk.extend_from_slice(value);
        self.chunk.split().freeze()
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>, sequence: Sequence) -> usize {
        let (bytes, value) = (value.map_or(0, <[u8]>::len), value.map(|it| self.keep(it)));
        let next = self.versions.len();
        let latest = self.keys.entry(key.into()).or_insert(next);
        if let Some(own) = self.versions.get_mut(*latest).filter(|it| it.sequence == sequence) {
            let replaced = std::mem::replace(&mut own.value, value).map(|it| it.len());
            return bytes.saturating_sub(replaced.filter(|it| *it > SHARED_BYTES_MAX).unwrap_or(0));
        }
        let earlier = Some(std::mem::replace(latest, next)).filter(|it| *it != next);
        self.versions.push(Version { sequence, value, earlier });
        CHANGE_OVERHEAD_BYTES + bytes + if earlier.is_none() { key.len() } else { 0 }
    }
}

impl Memtable {
    fn changes(&self) -> RwLockReadGuard<'_, Changes> {
        self.0.read().expect("nothing follows a panic in the store")
    }

    pub fn is_empty(&self) -> bool {
        self.changes().keys.is_empty()
    }

    /// None if the key was not changed here.
    pub fn get(&self, key: &[u8], as_of: Sequence) -> Option<Option<Bytes>> {
        let changes = self.changes();
        changes.value(*changes.keys.get(&key.into())?, as_of)
    }

    /// Returns the memory that it took.
    pub fn set(&self, key: &[u8], value: Option<&[u8]>, sequence: Sequence) -> usize {
        self.0.write().expect("nothing follows a panic in the store").set(key, value, sequence)
    }

    pub fn entries(self: &Arc<Self>, keys: Keys, as_of: Sequence) -> Entries {
        let (memtable, mut batch_keys) = (self.clone(), 1);
        let mut next = Some(Included(Key::from(&*keys.start)));
        let batches = std::iter::from_fn(move || {
            let (changes, start) = (memtable.changes(), next.take()?);
            batch_keys = (2 * batch_keys).min(BATCH_KEYS_MAX);
            let found = changes
                .keys
                .range((start, Unbounded))
                .take_while(|(key, _)| !keys.ends_by(&key.bytes));
            let found: Vec<_> = found.take(batch_keys).collect();
            next = found.get(batch_keys - 1).map(|(key, _)| Excluded((*key).clone()));
            let entries = found.into_iter().filter_map(|(key, latest)| {
                Some(Ok(Entry {
                    value: changes.value(*latest, as_of)?,
                    key: Bytes::copy_from_slice(&key.bytes),
                }))
            });
            Some(entries.collect::<Vec<_>>())
        });
        Box::new(batches.flatten())
    }
}
