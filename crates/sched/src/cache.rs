//! Which code stays loaded: S3-FIFO, by weight.
//!
//! New code is on probation, and leaves from there unless it is used twice more. Proven code is
//! evicted only while probation holds less than a tenth of the budget, so a storm evicts only itself.
//! Code that comes back soon after it failed probation counts as proven.
//! Code that nobody uses leaves after some rounds of ageing, even if there is room for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use torpor_fair::Table;
use torpor_model::Digest;

const PROBATION_DIVISOR: u64 = 10;
const HITS_TO_PROVE: u8 = 2;
/// Each hit buys proven code one more round of its queue.
const HITS_MAX: u8 = 3;

pub struct Cache<T> {
    weight_max: u64,
    entries: Table<Digest, Entry<T>>,
    probation: Queue,
    proven: Queue,
    /// The latest to fail probation, as much as the cache could hold.
    ghosts: Queue,
    ghost_set: BTreeSet<Digest>,
}

struct Entry<T> {
    value: T,
    hits: u8,
    /// Rounds of ageing since its last use.
    age: u8,
}

#[derive(Default)]
struct Queue {
    items: VecDeque<(Digest, u64)>,
    weight: u64,
}

impl Queue {
    fn push(&mut self, digest: Digest, weight: u64) {
        self.items.push_back((digest, weight));
        self.weight += weight;
    }

    fn pop(&mut self) -> Option<(Digest, u64)> {
        self.items.pop_front().inspect(|(_, weight)| self.weight -= weight)
    }
}

impl<T> Cache<T> {
    pub fn new(weight_max: u64) -> Cache<T> {
        let (entries, probation, proven, ghosts, ghost_set) = Default::default();
        Cache { weight_max, entries, probation, proven, ghosts, ghost_set }
    }

    pub fn get(&mut self, digest: Digest) -> Option<&T> {
        let entry = self.entries.get_mut(&digest)?;
        entry.hits = HITS_MAX.min(entry.hits + 1);
        entry.age = 0;
        Some(&entry.value)
    }

    /// The digest must be absent. What outweighs the whole cache stays until the next insert.
    pub fn insert(&mut self, digest: Digest, value: T, weight: u64) {
        assert!(weight > 0);
        let returned = self.ghost_set.remove(&digest);
        self.make_room(weight);
        assert!(self.entries.insert(digest, Entry { value, hits: 0, age: 0 }).is_none());
        if returned { &mut self.proven } else { &mut self.probation }.push(digest, weight);
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.entries.values().map(|entry| &entry.value)
    }

    pub fn weight(&self) -> u64 {
        self.probation.weight + self.proven.weight
    }

    /// What could be inserted with no eviction.
    pub fn room(&self) -> u64 {
        self.weight_max.saturating_sub(self.weight())
    }

    /// A lower bound evicts at once.
    pub fn resize(&mut self, weight_max: u64) {
        if std::mem::replace(&mut self.weight_max, weight_max) > weight_max {
            self.make_room(0);
        }
    }

    fn make_room(&mut self, weight: u64) {
        while !self.entries.is_empty() && self.weight() + weight > self.weight_max {
            let crowded = self.probation.weight > self.weight_max / PROBATION_DIVISOR;
            if crowded || self.proven.items.is_empty() {
                self.judge_probation();
            } else {
                self.judge_proven();
            }
        }
    }

    /// It looks through the whole cache, so it is for rare occasions.
    pub fn remove(&mut self, digest: Digest) {
        self.entries.swap_remove(&digest);
        self.unqueue(|other| *other == digest);
    }

    /// One round of ageing. Takes out what has now been unused for as many whole rounds as it is given.
    pub fn age(&mut self, rounds: impl Fn(&T) -> u8) -> Vec<T> {
        let expired = self.entries.extract_if(.., |_, entry| {
            entry.age = entry.age.saturating_add(1);
            entry.age > rounds(&entry.value)
        });
        let expired: BTreeMap<_, _> = expired.collect();
        self.unqueue(|digest| expired.contains_key(digest));
        expired.into_values().map(|entry| entry.value).collect()
    }

    fn unqueue(&mut self, is_gone: impl Fn(&Digest) -> bool) {
        for queue in [&mut self.probation, &mut self.proven] {
            queue.items.retain(|(digest, _)| !is_gone(digest));
            queue.weight = queue.items.iter().map(|(_, weight)| weight).sum();
        }
    }

    fn judge_probation(&mut self) {
        let (digest, weight) = self.probation.pop().expect("it has weight");
        if self.entries[&digest].hits >= HITS_TO_PROVE {
            return self.proven.push(digest, weight);
        }
        self.entries.swap_remove(&digest);
        self.ghosts.push(digest, weight);
        self.ghost_set.insert(digest);
        while self.ghosts.weight > self.weight_max {
            self.ghost_set.remove(&self.ghosts.pop().expect("it has weight").0);
        }
    }

    fn judge_proven(&mut self) {
        let (digest, weight) = self.proven.pop().expect("it is not empty");
        let entry = self.entries.get_mut(&digest).expect("it was queued");
        if entry.hits == 0 {
            self.entries.swap_remove(&digest);
        } else {
            entry.hits -= 1;
            self.proven.push(digest, weight);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn misses(cache: &mut Cache<u32>, keys: Range<u32>) -> usize {
        let missed = keys.filter(|key| {
            let digest = Digest::of(&key.to_le_bytes());
            let found = cache.get(digest).inspect(|value| assert_eq!(*value, key)).is_some();
            if !found {
                cache.insert(digest, *key, 10);
            }
            assert!(cache.entries.len() <= 100 && cache.ghost_set.len() <= 100);
            !found
        });
        missed.count()
    }

    #[test]
    fn a_storm_leaves_the_hot_set_and_a_new_hot_set_replaces_it() {
        let mut cache = Cache::new(1000);
        assert_eq!([(); 3].map(|()| misses(&mut cache, 0..80)), [80, 0, 0]);
        assert_eq!(misses(&mut cache, 1000..9000), 8000);
        assert_eq!(misses(&mut cache, 0..80), 0);
        assert_eq!([(); 5].map(|()| misses(&mut cache, 100..180))[4], 0);
    }

    #[test]
    fn removed_code_is_missed_and_leaves_its_room() {
        let mut cache = Cache::new(1000);
        assert_eq!(misses(&mut cache, 0..100), 100);
        cache.remove(Digest::of(&7_u32.to_le_bytes()));
        assert_eq!([(); 2].map(|()| misses(&mut cache, 0..100)), [1, 0]);
    }

    #[test]
    fn unused_code_expires_however_hot_it_was_and_leaves_its_room() {
        let mut cache = Cache::new(1000);
        assert_eq!([0..50, 0..50, 0..50, 50..101].map(|it| misses(&mut cache, it)), [50, 0, 0, 51]);
        let rounds = |key: &u32| if *key == 20 { 3 } else { 2 };
        let expired = [(); 5].map(|()| {
            assert_eq!(misses(&mut cache, 0..10), 0);
            cache.age(rounds).len()
        });
        assert_eq!(expired, [0, 0, 89, 1, 0]);
        assert_eq!([(); 2].map(|()| misses(&mut cache, 0..100)), [90, 0]);
    }

    #[test]
    fn what_outweighs_the_cache_stays_until_the_next_insert() {
        let mut cache = Cache::new(0);
        assert_eq!([0, 0, 1, 0].map(|key| misses(&mut cache, key..key + 1)), [1, 0, 1, 1]);
    }
}
