//! The one source of chance. It uses integers only, so that no platform's rounding reaches a trace.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const fn us(microseconds: u64) -> Duration {
    Duration::from_micros(microseconds)
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub fn number(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.0.random_ratio(chance, 100)
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        self.choose(items).expect("there is a choice")
    }

    pub fn choose<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.0).cloned()
    }

    pub fn weighted<T: Clone>(&mut self, items: &[(u64, T)]) -> T {
        let mut lot = self.number(1..=items.iter().map(|(weight, _)| weight).sum());
        let drawn = items.iter().find(|(weight, _)| {
            lot = lot.saturating_sub(*weight);
            lot == 0
        });
        drawn.expect("the lot is within the sum").1.clone()
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }

    /// Uniform.
    pub fn between(&mut self, low: Duration, high: Duration) -> Duration {
        Duration::from_nanos(self.number(low.as_nanos() as u64..=high.as_nanos() as u64))
    }

    /// Each doubling from `low` to `high` is equally likely.
    pub fn scale(&mut self, low: Duration, high: Duration) -> Duration {
        let doublings = (high.as_nanos() / low.as_nanos()).ilog2();
        let floor = low * (1 << self.number(0..=doublings.into()));
        self.between(floor, high.min(floor * 2))
    }
}
