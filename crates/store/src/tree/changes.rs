//! Changed rows, each with its versions: found by hash, and sorted only once somebody scans them.
//!
//! All bytes lie in a few chunks, so a change allocates nothing of its own, and a checkpoint has little to free.

use std::hash::BuildHasher;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::{Mutex, MutexGuard};

use bytes::{Bytes, BytesMut};
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use indexmap::map::RawEntryApiV1;
use indexmap::map::raw_entry_v1::RawEntryMut;

use super::{Entry, Keys, Sequence, head_of};
use crate::disk::lock;

/// What the tables take for a key, and for each further version, with the room that they keep for growing.
const KEY_OVERHEAD_BYTES: usize = 112;
const VERSION_OVERHEAD_BYTES: usize = 48;
/// Each chunk is twice the last, within these bounds.
const CHUNK_BYTES_MIN: usize = 512;
const CHUNK_BYTES_MAX: usize = 32 << 10;
/// More gets a chunk of its own, so that few are left part empty.
const SHARED_BYTES_MAX: usize = CHUNK_BYTES_MAX / 8;

#[derive(Default)]
pub(crate) struct Changes {
    chunks: Chunks,
    /// Tenants choose keys, so the hash is seeded. No order depends on it.
    hasher: RandomState,
    /// By key, in the order of their first changes.
    latest: IndexMap<Place, Version, ()>,
    earlier: Vec<Version>,
    /// The first so many of `latest`, in the order of their keys.
    sorted: Mutex<Vec<u32>>,
}

#[derive(Clone, Copy)]
struct Version {
    sequence: Sequence,
    /// None for a deletion.
    value: Option<Place>,
    /// In [`Changes::earlier`].
    before: Option<u32>,
}

#[derive(Clone, Copy)]
struct Place {
    chunk: u32,
    start: u32,
    end: u32,
}

#[derive(Default)]
struct Chunks {
    all: Vec<Vec<u8>>,
    /// The one that is being filled.
    open: Option<usize>,
}

fn small(number: usize) -> u32 {
    u32::try_from(number).expect("memory holds few changes")
}

impl Chunks {
    fn get(&self, Place { chunk, start, end }: Place) -> &[u8] {
        &self.all[chunk as usize][start as usize..end as usize]
    }

    fn add(&mut self, bytes: &[u8]) -> Place {
        let (capacity, used) =
            self.open.map_or((0, 0), |it| (self.all[it].capacity(), self.all[it].len()));
        let chunk = match self.open.filter(|_| bytes.len() <= capacity - used) {
            Some(open) => open,
            None if bytes.len() > SHARED_BYTES_MAX => self.begin(bytes.len()),
            None => {
                let doubled = (2 * capacity).clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX);
                let chunk = self.begin(doubled.max(bytes.len()));
                *self.open.insert(chunk)
            }
        };
        let start = self.all[chunk].len();
        self.all[chunk].extend_from_slice(bytes);
        Place { chunk: small(chunk), start: small(start), end: small(start + bytes.len()) }
    }

    fn begin(&mut self, capacity: usize) -> usize {
        self.all.push(Vec::with_capacity(capacity));
        self.all.len() - 1
    }

    /// None if they do not fit.
    fn replace(&mut self, old: Place, bytes: &[u8]) -> Option<Place> {
        let room = &mut self.all[old.chunk as usize][old.start as usize..old.end as usize];
        room.get_mut(..bytes.len())?.copy_from_slice(bytes);
        Some(Place { end: old.start + small(bytes.len()), ..old })
    }
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.latest.is_empty()
    }

    /// None if the key was not changed by then.
    pub fn get(&self, key: &[u8], as_of: Sequence) -> Option<Option<Bytes>> {
        if self.is_empty() {
            return None;
        }
        let is_key = |place: &Place| self.chunks.get(*place) == key;
        let (_, latest) = self.latest.raw_entry_v1().from_hash(self.hash(key), is_key)?;
        Some(self.value(latest, as_of)?.map(Bytes::copy_from_slice))
    }

    fn hash(&self, key: &[u8]) -> u64 {
        self.hasher.hash_one(key)
    }

    fn value(&self, latest: &Version, as_of: Sequence) -> Option<Option<&[u8]>> {
        let before = |it: &&Version| it.before.map(|number| &self.earlier[number as usize]);
        let version =
            std::iter::successors(Some(latest), before).find(|it| it.sequence <= as_of)?;
        Some(version.value.map(|place| self.chunks.get(place)))
    }

    /// Returns the memory that it took. No reader may have `sequence` yet.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>, sequence: Sequence) -> usize {
        let (hash, bytes) = (self.hash(key), value.map_or(0, <[u8]>::len));
        let chunks = &mut self.chunks;
        match self.latest.raw_entry_mut_v1().from_hash(hash, |it| chunks.get(*it) == key) {
            RawEntryMut::Vacant(free) => {
                let (place, value) = (chunks.add(key), value.map(|it| chunks.add(it)));
                free.insert_hashed_nocheck(hash, place, Version { sequence, value, before: None });
                KEY_OVERHEAD_BYTES + key.len() + bytes
            }
            RawEntryMut::Occupied(latest) => {
                let latest = latest.into_mut();
                if latest.sequence != sequence {
                    let (before, value) =
                        (Some(small(self.earlier.len())), value.map(|it| chunks.add(it)));
                    self.earlier
                        .push(std::mem::replace(latest, Version { sequence, value, before }));
                    return VERSION_OVERHEAD_BYTES + bytes;
                }
                let reused = latest.value.zip(value).and_then(|(old, it)| chunks.replace(old, it));
                latest.value = reused.or_else(|| value.map(|it| chunks.add(it)));
                if reused.is_some() { 0 } else { bytes }
            }
        }
    }

    /// The latest value of each key, in the order of their first changes.
    pub fn latest(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let get = |place| self.chunks.get(place);
        self.latest.iter().map(move |(key, version)| (get(*key), version.value.map(get)))
    }

    fn row(&self, number: u32) -> (&[u8], &Version) {
        let (key, version) = self.latest.get_index(number as usize).expect("no key is removed");
        (self.chunks.get(*key), version)
    }

    /// Merges the new keys in, from the back.
    fn sorted(&self) -> MutexGuard<'_, Vec<u32>> {
        let (mut sorted, key) = (lock(&self.sorted), |number| self.row(number).0);
        let new = small(sorted.len())..small(self.latest.len());
        let mut new: Vec<_> = new.map(|number| (head_of(key(number)), number)).collect();
        new.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| key(a.1).cmp(key(b.1))));
        let mut unmoved = sorted.len();
        sorted.resize(self.latest.len(), 0);
        for (new_before, (_, number)) in new.into_iter().enumerate().rev() {
            let place = sorted[..unmoved].partition_point(|it| key(*it) < key(number));
            sorted.copy_within(place..unmoved, place + new_before + 1);
            (sorted[place + new_before], unmoved) = (number, place);
        }
        sorted
    }

    /// The entries of the first `count` keys from `start` on that `keys` does not end by. If there are as many,
    /// also the last of those keys.
    pub fn batch(
        &self,
        start: Bound<&[u8]>,
        keys: &Keys,
        count: usize,
        as_of: Sequence,
    ) -> (Vec<Entry>, Option<Bytes>) {
        let sorted = self.sorted();
        let first = sorted.partition_point(|number| match start {
            Included(start) => self.row(*number).0 < start,
            Excluded(start) => self.row(*number).0 <= start,
            Unbounded => false,
        });
        let rows = sorted[first..].iter().map(|number| self.row(*number));
        let rows: Vec<_> = rows.take(count).take_while(|(key, _)| !keys.ends_by(key)).collect();
        drop(sorted);
        let last = rows.get(count - 1).map(|(key, _)| Bytes::copy_from_slice(key));
        let rows = rows.into_iter().filter_map(|(key, it)| Some((key, self.value(it, as_of)?)));
        let rows: Vec<_> = rows.collect();
        let bytes = rows.iter().map(|(key, value)| key.len() + value.map_or(0, <[u8]>::len));
        let mut copies = BytesMut::with_capacity(bytes.sum());
        let mut copy = |bytes: &[u8]| {
            copies.extend_from_slice(bytes);
            copies.split().freeze()
        };
        let entry =
            |(key, value): (_, Option<_>)| Entry { key: copy(key), value: value.map(&mut copy) };
        (rows.into_iter().map(entry).collect(), last)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn each_sequence_keeps_its_rows_in_order_however_scans_and_changes_alternate() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut changes, mut models) = (Changes::default(), vec![BTreeMap::new()]);
        for sequence in 1..200 {
            let mut model = models[sequence - 1].clone();
            for _ in 0..random.random_range(0..30) {
                // Long keys share their heads.
                let key = format!("{:01$}", random.random_range(0..400), 3 + sequence % 2 * 20);
                let bytes = random.random_range(..[1, 9, 600, 9000_usize][sequence % 4]);
                let value = random.random_bool(0.8).then(|| vec![random.random::<u8>(); bytes]);
                changes.set(key.as_bytes(), value.as_deref(), Sequence(sequence as u64));
                model.insert(Bytes::from(key), value.map(Bytes::from));
            }
            models.push(model);
            let then = random.random_range(..=sequence);
            let as_of = Sequence(then as u64);
            let (entries, last) = changes.batch(Unbounded, &Keys::default(), usize::MAX, as_of);
            let found: Vec<_> = entries.into_iter().map(|it| (it.key, it.value)).collect();
            assert_eq!((found, last), (Vec::from_iter(models[then].clone()), None));
            for key in models[sequence].keys() {
                assert_eq!(changes.get(key, as_of).as_ref(), models[then].get(key));
            }
        }
    }
}
