//! How much of a guest's time it takes to record even a timeout before the client must have its answer.
//!
//! That answer may come a little after the deadline, which is enough for a commit on healthy disks. A margin that
//! is too short costs an `undecided`, and one that is too long fails a key for good.

use std::time::Duration;

/// How long after its deadline a call may wait for its ledger.
pub(in crate::call) const RECORD_GRACE: Duration = Duration::from_millis(30);
pub(in crate::call) const RECORD_MARGIN_MAX: Duration = Duration::from_millis(50);
/// One commit moves the mean by this part of its time, and counts as no longer than the most.
const WEIGHT_PARTS: u32 = 8;
const COMMIT_MAX: Duration = Duration::from_millis(80);

#[derive(Default)]
pub(super) struct Margin {
    /// Of the time from offering a small outcome to its ledger's answer.
    mean: Duration,
}

impl Margin {
    pub fn observe(&mut self, commit: Duration) {
        self.mean = (self.mean * (WEIGHT_PARTS - 1) + commit.min(COMMIT_MAX)) / WEIGHT_PARTS;
    }

    /// For a call whose deadline can come `skew` sooner on another node's clock.
    pub fn of(&self, skew: Duration) -> Duration {
        (2 * self.mean + skew).saturating_sub(RECORD_GRACE).min(RECORD_MARGIN_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_slowness_takes_time_from_guests() {
        let (mut margin, ms) = (Margin::default(), Duration::from_millis);
        (0..50).for_each(|_| margin.observe(ms(4)));
        margin.observe(ms(2000));
        assert_eq!(margin.of(Duration::ZERO), Duration::ZERO);
        (0..50).for_each(|_| margin.observe(ms(45)));
        assert_eq!(margin.of(Duration::ZERO), RECORD_MARGIN_MAX);
        (0..10).for_each(|_| margin.observe(ms(4)));
        assert_eq!(margin.of(Duration::ZERO), Duration::ZERO);
    }
}
