//! Which expanded images stay in memory: those that save the most work for their weight.
//!
//! Uses are counted for outsiders too, and every count halves with each round of ageing. An entry is
//! costly to make, so a newcomer displaces only entries that have under half its worth. The caller gives the
//! bound each time, as that follows what the host has to spare.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use torpor_fair::Table;
use torpor_model::Digest;

/// When so many are counted, their counts halve early.
const OUTSIDERS_MAX: usize = 1 << 14;

pub struct LfuCache<T> {
    entries: Table<Digest, Entry<T>>,
    weight: u64,
    outsiders: Table<Digest, u32>,
}

struct Entry<T> {
    value: T,
    weight: u64,
    /// The work that it saves at each use, in any unit.
    saving: u64,
    uses: u32,
    /// Rounds of ageing since its last use.
    age: u8,
}

impl<T> Entry<T> {
    fn worth(&self) -> u128 {
        worth(self.uses, self.saving, self.weight)
    }
}

fn worth(uses: u32, saving: u64, weight: u64) -> u128 {
    (u128::from(uses) * u128::from(saving) * (1 << 16)) / u128::from(weight.max(1))
}

#[derive(Clone, Copy)]
pub struct LfuBound {
    pub weight: u64,
    pub entries: usize,
}

impl<T> Default for LfuCache<T> {
    fn default() -> LfuCache<T> {
        LfuCache { entries: Table::default(), weight: 0, outsiders: Table::default() }
    }
}

impl<T> LfuCache<T> {
    pub fn weight(&self) -> u64 {
        self.weight
    }

    /// Counts a use of an entry, and weighs it anew.
    pub fn get(&mut self, digest: Digest, weigh: impl FnOnce(&T) -> u64) -> Option<&T> {
        let entry = self.entries.get_mut(&digest)?;
        let weight = weigh(&entry.value);
        self.weight = self.weight - entry.weight + weight;
        (entry.weight, entry.uses, entry.age) = (weight, entry.uses.saturating_add(1), 0);
        Some(&entry.value)
    }

    /// Counts a use of what is not in the cache, and gives its count.
    pub fn miss(&mut self, digest: Digest) -> u32 {
        if self.outsiders.len() >= OUTSIDERS_MAX {
            while self.outsiders.len() > OUTSIDERS_MAX / 2 {
                self.halve_outsiders();
            }
        }
        let uses = self.outsiders.entry(digest).or_default();
        *uses = uses.saturating_add(1);
        *uses
    }

    pub fn misses(&self, digest: Digest) -> u32 {
        self.outsiders.get(&digest).copied().unwrap_or(0)
    }

    /// Whether it would fit, in place of entries that are worth far less.
    pub fn admits(&self, digest: Digest, weight: u64, saving: u64, bound: LfuBound) -> bool {
        let fits = |(held, count)| held + weight <= bound.weight && count < bound.entries;
        let half = worth(self.misses(digest), saving, weight) / 2;
        let staying = self.entries.values().filter(|it| it.worth() >= half);
        fits((self.weight, self.entries.len()))
            || fits(staying.fold((0, 0), |(held, count), it| (held + it.weight, count + 1)))
    }

    /// It evicts nothing, so [`LfuCache::shrink_to`] must follow. Gives back what had that name.
    pub fn insert(&mut self, digest: Digest, value: T, weight: u64, saving: u64) -> Option<T> {
        let former = self.remove(digest);
        let uses = self.outsiders.swap_remove(&digest).unwrap_or(0);
        self.entries.insert(digest, Entry { value, weight, saving, uses, age: 0 });
        self.weight += weight;
        former
    }

    /// Its uses still count.
    pub fn remove(&mut self, digest: Digest) -> Option<T> {
        let entry = self.entries.swap_remove(&digest)?;
        self.weight -= entry.weight;
        if self.outsiders.len() < OUTSIDERS_MAX {
            self.outsiders.insert(digest, entry.uses);
        }
        Some(entry.value)
    }

    /// Takes out what is worth least.
    pub fn shrink_to(&mut self, bound: LfuBound) -> Vec<T> {
        let fits = |it: &Self| it.weight <= bound.weight && it.entries.len() <= bound.entries;
        if fits(self) {
            return Vec::new();
        }
        let rank = |(digest, it): (&Digest, &Entry<T>)| (it.worth(), *digest);
        let mut order: BinaryHeap<_> = self.entries.iter().map(rank).map(Reverse).collect();
        let mut evicted = Vec::new();
        while !fits(self) {
            evicted.extend(self.remove(order.pop().expect("an empty cache fits").0.1));
        }
        evicted
    }

    /// One round of ageing. Takes out what has now been unused for so many whole `rounds`.
    pub fn age(&mut self, rounds: u8) -> Vec<T> {
        self.halve_outsiders();
        self.outsiders.shrink_to_fit();
        let expired = self.entries.extract_if(.., |_, entry| {
            (entry.uses, entry.age) = (entry.uses / 2, entry.age.saturating_add(1));
            entry.age > rounds
        });
        expired.inspect(|(_, it)| self.weight -= it.weight).map(|(_, it)| it.value).collect()
    }

    fn halve_outsiders(&mut self) {
        self.outsiders.retain(|_, uses| {
            *uses /= 2;
            *uses > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const BOUND: LfuBound = LfuBound { weight: 1000, entries: 1000 };

    fn name(key: u32) -> Digest {
        Digest::of(&key.to_le_bytes())
    }

    /// Says how many were missed, and how many of those were then made.
    fn call(cache: &mut LfuCache<u32>, keys: Range<u32>) -> (usize, usize) {
        let (mut missed, mut made) = (0, 0);
        for key in keys {
            if cache.get(name(key), |_| 10).inspect(|it| assert_eq!(**it, key)).is_some() {
                continue;
            }
            missed += 1;
            cache.miss(name(key));
            if cache.admits(name(key), 10, 1, BOUND) {
                made += 1;
                cache.insert(name(key), key, 10, 1);
                assert!(!cache.shrink_to(BOUND).contains(&key));
            }
            assert!(cache.weight() <= BOUND.weight && cache.outsiders.len() <= OUTSIDERS_MAX);
        }
        (missed, made)
    }

    #[test]
    fn even_traffic_over_more_than_fits_makes_each_entry_once() {
        let cache = &mut LfuCache::default();
        assert_eq!(call(cache, 0..300), (300, 100));
        for round in 0..40 {
            assert_eq!(call(cache, 0..300), (200, 0));
            assert!(round % 4 > 0 || cache.age(4).is_empty());
        }
    }

    #[test]
    fn a_storm_leaves_the_hot_set_and_a_new_hot_set_replaces_it() {
        let cache = &mut LfuCache::default();
        call(cache, 0..100);
        assert_eq!(call(cache, 1000..50_000), (49_000, 0));
        assert_eq!(call(cache, 0..100), (0, 0));
        assert_eq!([(); 7].map(|()| call(cache, 100..200).1), [0, 0, 0, 0, 100, 0, 0]);
    }

    #[test]
    fn a_lower_bound_and_grown_entries_evict_what_is_worth_least() {
        let cache = &mut LfuCache::default();
        [0..5, 0..4, 0..3, 0..2].into_iter().for_each(|keys| _ = call(cache, keys));
        assert_eq!(cache.shrink_to(LfuBound { entries: 3, ..BOUND }), [4, 3]);
        cache.get(name(0), |_| 985);
        assert_eq!((cache.shrink_to(BOUND), cache.weight()), (vec![0], 20));
    }

    #[test]
    fn what_saves_more_needs_fewer_uses() {
        let cache = &mut LfuCache::default();
        (0..8).for_each(|_| _ = call(cache, 0..100));
        cache.miss(name(100));
        assert_eq!(
            [16, 17].map(|saving| cache.admits(name(100), 10, saving, BOUND)),
            [false, true]
        );
    }

    #[test]
    fn what_is_unused_expires_and_leaves_no_count() {
        let cache = &mut LfuCache::default();
        call(cache, 0..300);
        assert_eq!([(); 4].map(|()| (call(cache, 0..1), cache.age(2).len()).1), [0, 0, 99, 0]);
        assert_eq!((cache.weight(), cache.outsiders.len()), (10, 0));
    }
}
