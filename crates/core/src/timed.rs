//! A table in which every entry has a deadline, so that nothing can wait for ever.
//!
//! Nearly every entry is removed long before it is due, so its deadline is left in the heap, which
//! is rebuilt once most of it is stale. No order depends on a hash, so replays agree.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::Hash;
use std::time::Duration;

use foldhash::fast::{FixedState, RandomState};
use torpor_model::Instant;

/// A map with the same order in each replay, for keys that no tenant chooses.
pub(crate) type Table<K, V> = indexmap::IndexMap<K, V, FixedState>;

/// For keys that tenants choose, so nobody may know its hash. Only insertions and removals order it.
pub(crate) type NameTable<K, V> = indexmap::IndexMap<K, V, RandomState>;

/// The heap may always hold this many deadlines of entries that are gone, and as many as remain.
const STALE_DEADLINES_MIN: usize = 256;

pub(crate) struct Timed<K, V> {
    /// Boxed, as a removal moves another entry, which some other core is likely to have written.
    entries: Table<K, (Instant, Box<V>)>,
    deadlines: BinaryHeap<Reverse<(Instant, K)>>,
}

impl<K: Ord, V> Default for Timed<K, V> {
    fn default() -> Self {
        Timed { entries: Table::default(), deadlines: BinaryHeap::new() }
    }
}

impl<K: Copy + Ord + Hash, V> Timed<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn insert(&mut self, key: K, due: Instant, value: V) {
        let earlier = self.entries.insert(key, (due, Box::new(value)));
        assert!(earlier.is_none(), "a key is in a table once");
        self.deadlines.push(Reverse((due, key)));
        if self.deadlines.len() > 2 * self.entries.len() + STALE_DEADLINES_MIN {
            self.rebuild_deadlines();
        }
    }

    pub fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|(_, value)| &**value)
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.entries.get_mut(&key).map(|(_, value)| &mut **value)
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let (due, value) = self.entries.swap_remove(&key)?;
        if self.deadlines.peek() == Some(&Reverse((due, key))) {
            // The first deadline is never stale.
            while let Some(Reverse((due, key))) = self.deadlines.peek()
                && self.entries.get(key).is_none_or(|(live, _)| live != due)
            {
                self.deadlines.pop();
            }
        }
        Some(*value)
    }

    pub fn next_due(&self) -> Instant {
        self.deadlines.peek().map_or(Instant::NEVER, |Reverse((due, _))| *due)
    }

    pub fn first_due(&self, now: Instant) -> Option<K> {
        self.deadlines.peek().and_then(|Reverse((due, key))| (*due <= now).then_some(*key))
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<(K, V)> {
        let key = self.first_due(now)?;
        Some((key, self.remove(key).expect("the first deadline has its entry")))
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.entries.values().map(|(_, value)| &**value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.values_mut().map(|(_, value)| &mut **value)
    }

    /// The entries that match are due this much later.
    pub fn postpone(&mut self, by: Duration, matches: impl Fn(&V) -> bool) {
        let matching = self.entries.values_mut().filter(|(_, value)| matches(value));
        matching.for_each(|(due, _)| *due = *due + by);
        self.rebuild_deadlines();
    }

    fn rebuild_deadlines(&mut self) {
        self.deadlines.clear();
        self.deadlines.extend(self.entries.iter().map(|(key, (due, _))| Reverse((*due, *key))));
    }

    pub fn any(&self, matches: impl Fn(&V) -> bool) -> bool {
        self.entries.values().any(|(_, value)| matches(value))
    }

    /// The keys of the entries that match, collected so that the table can then be changed.
    pub fn keys_where(&self, matches: impl Fn(K, &V) -> bool) -> Vec<K> {
        let matching = self.entries.iter().filter(|(key, (_, value))| matches(**key, value));
        let mut keys: Vec<K> = matching.map(|(key, _)| *key).collect();
        keys.sort_unstable();
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_live_deadlines_come_due_and_stale_ones_do_not_pile_up() {
        let mut table = Timed::default();
        table.insert(0, Instant(5), ());
        for key in 1..10_000 {
            table.insert(key, Instant(6), ());
            table.remove(key);
        }
        assert!(table.deadlines.len() <= STALE_DEADLINES_MIN + 4);
        table.insert(9_999, Instant(8), ());
        assert_eq!(table.pop_due(Instant(7)), Some((0, ())));
        assert_eq!((table.pop_due(Instant(7)), table.next_due()), (None, Instant(8)));
    }
}
