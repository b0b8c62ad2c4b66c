//! Tallies over time, each under the generation whose owner may see it.

use std::ops::Range;

use torpor_model::Generation;
use torpor_model::activity::{SLOT_SECONDS, Tally};

/// Bounds the work of one read.
const STEPS_MAX: usize = 4096;
pub(super) const MINUTE: u64 = 60;

pub(super) struct Series<K> {
    /// By their places. A slot with no call is absent.
    steps: Vec<(Place<K>, Tally)>,
    /// In seconds since the Unix epoch, like all times here. Earlier calls may be missing.
    pub whole_from: u64,
    /// Earlier steps are minutes.
    fine_from: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place<K> {
    pub start: u64,
    pub owner: Generation,
    pub key: K,
}

impl<K: Copy + Ord> Series<K> {
    pub fn new(whole_from: u64) -> Series<K> {
        Series { steps: Vec::with_capacity(1), whole_from, fine_from: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// It has no call from then on.
    pub fn end(&self) -> u64 {
        self.steps.last().map_or(0, |(place, _)| self.end_of(place.start)).max(self.whole_from)
    }

    fn end_of(&self, start: u64) -> u64 {
        start + if start < self.fine_from { MINUTE } else { SLOT_SECONDS }
    }

    /// Returns by how many bytes its list of steps has grown.
    pub fn add(&mut self, place: Place<K>, tally: &Tally) -> usize {
        let capacity = self.steps.capacity();
        let found = self.steps.binary_search_by(|(it, _)| it.cmp(&place));
        match found {
            Ok(at) => self.steps[at].1.add(tally),
            Err(at) => self.steps.insert(at, (place, tally.clone())),
        }
        if self.steps.len() >= STEPS_MAX {
            self.drop_oldest(STEPS_MAX / 4);
        }
        self.steps.capacity().saturating_sub(capacity) * size_of::<(Place<K>, Tally)>()
    }

    pub fn within(&self, seconds: Range<u64>) -> impl Iterator<Item = (K, &Tally)> {
        let first = self.steps.partition_point(|(place, _)| place.start < seconds.start);
        let steps =
            self.steps[first..].iter().take_while(move |(place, _)| place.start < seconds.end);
        steps.map(|(place, tally)| (place.key, tally))
    }

    /// The start of the first step that has such a key.
    pub fn first_with(&self, is_wanted: impl Fn(&K) -> bool) -> Option<u64> {
        self.steps.iter().find(|(place, _)| is_wanted(&place.key)).map(|(place, _)| place.start)
    }

    pub fn count(&self, seconds: Range<u64>, of: impl Fn(&Tally) -> u64) -> u64 {
        self.within(seconds).map(|(_, tally)| of(tally)).sum()
    }

    pub fn retain(&mut self, keeps: impl Fn(&Place<K>) -> bool) {
        self.steps.retain(|(place, _)| keeps(place));
        self.steps.shrink_to(2 * self.steps.len());
    }

    /// Joins the steps of each minute that had ended by `time`.
    pub fn coarsen(&mut self, time: u64) {
        self.fine_from = time / MINUTE * MINUTE;
        let old = self.steps.partition_point(|(place, _)| place.start < self.fine_from);
        self.steps[..old].iter_mut().for_each(|(place, _)| place.start -= place.start % MINUTE);
        self.steps[..old].sort_unstable_by_key(|(place, _)| *place);
        self.steps.dedup_by(|(place, tally), (earlier, sum)| {
            (place == earlier).then(|| sum.add(tally)).is_some()
        });
    }

    pub fn bytes(&self) -> usize {
        let marks: usize = self.steps.iter().map(|(_, tally)| tally.heap_bytes()).sum();
        self.steps.capacity() * size_of::<(Place<K>, Tally)>() + marks
    }

    pub fn shrink(&mut self, bytes_max: usize) {
        let mut bytes = 0;
        let fitting = self.steps.iter().rev().take_while(|step| {
            bytes += size_of_val(*step) + step.1.heap_bytes();
            bytes <= bytes_max
        });
        self.drop_oldest(self.steps.len() - fitting.count());
        self.steps.shrink_to_fit();
    }

    fn drop_oldest(&mut self, count: usize) {
        let last = self.steps.drain(..count).next_back();
        self.whole_from =
            self.whole_from.max(last.map_or(0, |(place, _)| self.end_of(place.start)));
    }
}
