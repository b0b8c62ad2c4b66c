//! A table in which every entry has a deadline, so that nothing can wait for ever.

use std::collections::{BTreeMap, BTreeSet};

use torpor_model::Instant;

pub(crate) struct Timed<K, V> {
    entries: BTreeMap<K, (Instant, V)>,
    deadlines: BTreeSet<(Instant, K)>,
}

impl<K, V> Default for Timed<K, V> {
    fn default() -> Self {
        Timed { entries: BTreeMap::new(), deadlines: BTreeSet::new() }
    }
}

impl<K: Copy + Ord, V> Timed<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn insert(&mut self, key: K, due: Instant, value: V) {
        let earlier = self.entries.insert(key, (due, value));
        assert!(earlier.is_none(), "a key is in a table once");
        self.deadlines.insert((due, key));
    }

    pub fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.entries.get_mut(&key).map(|(_, value)| value)
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let (due, value) = self.entries.remove(&key)?;
        self.deadlines.remove(&(due, key));
        Some(value)
    }

    pub fn next_due(&self) -> Instant {
        self.deadlines.first().map_or(Instant::NEVER, |(due, _)| *due)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<(K, V)> {
        let (_, key) = *self.deadlines.first().filter(|(due, _)| *due <= now)?;
        Some((key, self.remove(key).expect("a deadline has its entry")))
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.entries.values().map(|(_, value)| value)
    }

    /// The keys of the entries that match, collected so that the table can then be changed.
    pub fn keys_where(&self, matches: impl Fn(K, &V) -> bool) -> Vec<K> {
        let matching = self.entries.iter().filter(|(key, (_, value))| matches(**key, value));
        matching.map(|(key, _)| *key).collect()
    }
}
