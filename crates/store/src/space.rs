//! Which parts of the volume are free. It is never stored: opening claims what is still in use.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub offset: u64,
    pub bytes: u64,
}

impl Span {
    pub fn end(self) -> u64 {
        self.offset + self.bytes
    }
}

/// No two gaps touch, and none touches `end`.
pub(crate) struct Space {
    /// All from here on is free.
    end: u64,
    /// Since the last [`Space::take_gaps`].
    pub released_bytes: u64,
    pub used_bytes: u64,
    gaps: BTreeMap<u64, u64>,
    by_size: BTreeSet<(u64, u64)>,
}

impl Space {
    pub fn after(end: u64) -> Space {
        let (gaps, by_size) = Default::default();
        Space { end, released_bytes: 0, used_bytes: end, gaps, by_size }
    }

    /// Takes the smallest gap that fits.
    pub fn allocate(&mut self, bytes: u64) -> Span {
        let gap = self.by_size.range((bytes, 0)..).next();
        let span = Span { offset: gap.map_or(self.end, |(_, offset)| *offset), bytes };
        assert!(self.claim(span), "it is free");
        span
    }

    /// Returns false, and changes nothing, unless all of it was free.
    pub fn claim(&mut self, span: Span) -> bool {
        if span.offset >= self.end {
            self.add_gap(self.end, span.offset);
            self.end = span.end();
            self.used_bytes += span.bytes;
            return true;
        }
        let Some(gap) = self.gap_from(span.offset).filter(|gap| gap.end() >= span.end()) else {
            return false;
        };
        self.remove_gap(gap.offset);
        self.add_gap(gap.offset, span.offset);
        self.add_gap(span.end(), gap.end());
        self.used_bytes += span.bytes;
        true
    }

    /// All that is free below `size`, small gaps first.
    pub fn take_gaps(&mut self, size: u64) -> Vec<Span> {
        self.released_bytes = 0;
        let gaps = self.by_size.iter().map(|&(bytes, offset)| Span { offset, bytes });
        gaps.chain([Span { offset: self.end, bytes: size - self.end }]).collect()
    }

    pub fn release(&mut self, span: Span) {
        self.released_bytes += span.bytes;
        self.used_bytes -= span.bytes;
        let before = self.gap_from(span.offset).filter(|gap| gap.end() == span.offset);
        let start = span.offset - before.map_or(0, |gap| self.remove_gap(gap.offset));
        match span.end() + self.remove_gap(span.end()) {
            end if end == self.end => self.end = start,
            end => self.add_gap(start, end),
        }
    }

    /// The last gap that starts at or before `offset`.
    fn gap_from(&self, offset: u64) -> Option<Span> {
        self.gaps.range(..=offset).next_back().map(|(&offset, &bytes)| Span { offset, bytes })
    }

    fn add_gap(&mut self, start: u64, end: u64) {
        if start < end {
            self.gaps.insert(start, end - start);
            self.by_size.insert((end - start, start));
        }
    }

    /// Returns its size, which is zero if no gap starts there.
    fn remove_gap(&mut self, offset: u64) -> u64 {
        let bytes = self.gaps.remove(&offset).unwrap_or(0);
        self.by_size.remove(&(bytes, offset));
        bytes
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn nothing_is_given_out_twice_and_everything_comes_back() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut space, mut held) = (Space::after(4), Vec::<Span>::new());
        for _ in 0..5000 {
            let span = space.allocate(random.random_range(1..20));
            assert!(held.iter().all(|it| it.end() <= span.offset || span.end() <= it.offset));
            assert!(!space.claim(Span { offset: span.end() - 1, bytes: 3 }));
            held.push(span);
            if held.len() > 100 {
                space.release(held.swap_remove(random.random_range(..held.len())));
            }
        }
        assert!(space.end < 2000, "gaps are used again");
        held.into_iter().for_each(|span| space.release(span));
        assert_eq!((space.end, space.gaps.len(), space.by_size.len()), (4, 0, 0));
        assert_eq!(space.used_bytes, 4);
    }
}
