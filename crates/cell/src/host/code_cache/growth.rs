//! Whether code that has just been loaded is kept.
//!
//! Fresh memory doubles the cost of a wake. So while wakes come faster than the cache may grow,
//! code runs once and leaves its memory to the next wake. Code that wakes a second time is kept.

use std::time::Duration;

use torpor_model::{Digest, Instant};

const TIME_PER_ENTRY: Duration = Duration::from_millis(2);
const BYTES_PER_MICROSECOND: u64 = 1 << 10;
const BURST: Duration = Duration::from_millis(256);
/// A storm counts as over after so long with no wake.
const LULL: Duration = Duration::from_millis(64);
const WOKEN_MAX: usize = 1 << 13;

pub(super) struct Growth {
    /// When the recent wakes would have been paid for.
    paid_at: Instant,
    /// What has woken lately. A later name may take the place of an earlier one.
    woken: Box<[u64]>,
}

impl Growth {
    pub fn new() -> Growth {
        Growth { paid_at: Instant(0), woken: vec![0; WOKEN_MAX].into() }
    }

    pub fn has_woken(&self, name: Digest) -> bool {
        self.woken[key(name) as usize % WOKEN_MAX] == key(name)
    }

    pub fn keeps(&mut self, now: Instant, name: Digest, bytes: u64) -> bool {
        let has_woken = self.has_woken(name);
        self.woken[key(name) as usize % WOKEN_MAX] = key(name);
        let is_calm = self.paid_at < now + BURST;
        let cost = TIME_PER_ENTRY + Duration::from_micros(bytes / BYTES_PER_MICROSECOND);
        self.paid_at = (self.paid_at.max(now) + cost).min(now + BURST + LULL);
        is_calm || has_woken
    }
}

fn key(name: Digest) -> u64 {
    u64::from_le_bytes(*name.0.first_chunk().expect("a digest is longer"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_is_kept_only_at_its_start_and_where_it_wakes_again() {
        let mut growth = Growth::new();
        let mut kept = |millis, keys: std::ops::Range<u32>| {
            let now = Instant(0) + Duration::from_millis(millis);
            keys.filter(|key| growth.keeps(now, Digest::of(&key.to_le_bytes()), 0)).count()
        };
        assert_eq!([kept(0, 0..1000), kept(0, 990..1000), kept(20, 1000..2000)], [128, 10, 0]);
        assert_eq!(kept(1000, 2000..2100), 100);
    }
}
