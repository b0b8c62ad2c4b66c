//! A tree's recent changes. Each write's values are kept apart, so a reader needs no lock beyond
//! one lookup to see whole writes, and a snapshot is only a number.
//!
//! Most trees are only looked up until their checkpoint. So changes are found by hash, and only a scan sorts them.

use std::cmp::Ordering;
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

use bytes::Bytes;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use indexmap::map::raw_entry_v1::{RawEntryApiV1, RawEntryMut};

use super::{Entries, Entry, Head, Keys, Sequence, head_of};
use crate::disk::lock;

/// The map's and the allocator's share of a change.
const CHANGE_OVERHEAD_BYTES: usize = 160;
/// A scan takes this many keys at most each time that it has the lock, and starts with few.
const BATCH_KEYS_MAX: usize = 256;

/// Tenants choose the keys, so nobody may know the hash. Nothing is removed, so a key keeps its index.
type Changes = IndexMap<Box<[u8]>, History, RandomState>;

#[derive(Default)]
pub(crate) struct Memtable {
    /// Locked first.
    order: Mutex<Order>,
    changes: RwLock<Changes>,
}

/// The first so many changes, in the order of their keys.
#[derive(Default)]
struct Order(Vec<Place>);

#[derive(Clone, Copy)]
struct Place {
    head: Head,
    index: usize,
}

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

impl Place {
    fn change(self, changes: &Changes) -> (&[u8], &History) {
        let (key, history) = changes.get_index(self.index).expect("nothing is removed");
        (key, history)
    }

    fn compare(self, other: Place, changes: &Changes) -> Ordering {
        let by_keys = || self.change(changes).0.cmp(other.change(changes).0);
        self.head.cmp(&other.head).then_with(by_keys)
    }
}

impl Order {
    /// Merges in the keys that are new since the last time, from the back.
    fn catch_up(&mut self, changes: &Changes) {
        let (mut old, places) = (self.0.len(), &mut self.0);
        let place = |(key, index): (&Box<[u8]>, _)| Place { head: head_of(key), index };
        let mut new: Vec<_> = changes[old..].keys().zip(old..).map(place).collect();
        new.sort_by(|one, other| one.compare(*other, changes));
        places.extend(&new);
        while let Some(last) = new.pop() {
            let at = places[..old].partition_point(|it| it.compare(last, changes).is_lt());
            places.copy_within(at..old, at + new.len() + 1);
            (places[at + new.len()], old) = (last, at);
        }
    }
}

impl Memtable {
    fn changes(&self) -> RwLockReadGuard<'_, Changes> {
        self.changes.read().expect("nothing follows a panic in the store")
    }

    pub fn is_empty(&self) -> bool {
        self.changes().is_empty()
    }

    /// None if the key was not changed here.
    pub fn get(&self, key: &[u8], as_of: Sequence) -> Option<Option<Bytes>> {
        self.changes().get(key)?.value(as_of)
    }

    /// Returns the memory that it took.
    pub fn set(&self, key: &[u8], value: Option<&[u8]>, sequence: Sequence) -> usize {
        let value_bytes = |value: Option<&[u8]>| value.map_or(0, <[u8]>::len);
        let (bytes, version) =
            (value_bytes(value), Version { sequence, value: value.map(Box::from) });
        let mut changes = self.changes.write().expect("nothing follows a panic in the store");
        match changes.raw_entry_mut_v1().from_key(key) {
            RawEntryMut::Vacant(place) => {
                place.insert(key.into(), History { latest: version, earlier: Vec::new() });
                CHANGE_OVERHEAD_BYTES + key.len() + bytes
            }
            RawEntryMut::Occupied(history) => {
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

    /// Up to `most` keys from the start of `keys`, which it moves past them. Also says whether more may follow.
    fn batch(&self, keys: &mut Keys, as_of: Sequence, most: usize) -> (Vec<Entry>, bool) {
        let (mut order, changes) = (lock(&self.order), self.changes());
        order.catch_up(&changes);
        let first = order.0.partition_point(|it| *it.change(&changes).0 < *keys.start);
        let found = order.0[first..].iter().map(|it| it.change(&changes));
        let mut found = found.take_while(|(key, _)| !keys.ends_by(key));
        let entry = |(key, history): (_, &History)| {
            Some(Entry { value: history.value(as_of)?, key: Bytes::copy_from_slice(key) })
        };
        let entries = found.by_ref().take(most).filter_map(entry).collect();
        let next = found.next().map(|(key, _)| Bytes::copy_from_slice(key));
        (entries, next.map(|next| keys.start = next).is_some())
    }

    pub fn entries(self: &Arc<Self>, mut keys: Keys, as_of: Sequence) -> Entries {
        let (memtable, mut most, mut has_more) = (self.clone(), 1, true);
        let batches = std::iter::from_fn(move || {
            most = has_more.then_some((2 * most).min(BATCH_KEYS_MAX))?;
            let entries;
            (entries, has_more) = memtable.batch(&mut keys, as_of, most);
            Some(entries)
        });
        Box::new(batches.flatten().map(Ok))
    }
}
