//! How long this node's syncs take.
//!
//! All replicas sync the same entries, but not at the same moments. So a node judges itself by the least that
//! its disk lately took, and tells its mates of more. Then disks that slow down or recover together move no lead.

use std::time::Duration;

use torpor_model::Instant;

/// Syncs that are older say nothing against this node, which may be idle for good.
const EVIDENCE_LASTS: Duration = Duration::from_secs(2);
const CLAIM_LASTS: Duration = Duration::from_secs(10);
/// A slow sync is told of for this many times its length, within which a mate's ends that is as slow.
const PEAK_LENGTHS: u32 = 4;

#[derive(Default)]
pub(crate) struct Syncs {
    /// The latest first.
    finished: [Duration; 3],
    finished_at: Instant,
    running_since: Option<Instant>,
    /// With the time until which it counts.
    peak: (Duration, Instant),
}

impl Syncs {
    pub fn begin(&mut self, now: Instant) {
        self.running_since = Some(now);
    }

    pub fn end(&mut self, now: Instant) {
        let took = now - self.running_since.take().expect("it had begun");
        self.finished.rotate_right(1);
        (self.finished[0], self.finished_at) = (took, now);
        let until = now + (took * PEAK_LENGTHS).min(CLAIM_LASTS);
        if until > self.peak.1 {
            self.peak = (took, until);
        }
    }

    /// The running sync, or the finished one of this rank from the quickest, if that is not older than `lasts`.
    fn lately(&self, rank: usize, lasts: Duration, now: Instant) -> Duration {
        let mut sorted = self.finished;
        sorted.sort_unstable();
        let finished = (now - self.finished_at < lasts).then_some(sorted[rank]);
        finished.max(self.running_since.map(|since| now - since)).unwrap_or_default()
    }

    pub fn at_least(&self, now: Instant) -> Duration {
        self.lately(0, EVIDENCE_LASTS, now)
    }

    pub fn at_most(&self, now: Instant) -> Duration {
        let (peak, until) = self.peak;
        self.lately(1, CLAIM_LASTS, now).max(if now < until { peak } else { Duration::ZERO })
    }
}
