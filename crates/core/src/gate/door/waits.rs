//! An estimator: whether one tenant's calls stand in a queue, wherever that is.
//!
//! A call's wait is all of its time but its guest's, and the least wait is the length of the way.
//! Each service has its own line at each host, so some calls are always prompt. A queue stands if most are not.

use std::time::Duration;

use crate::gate::window::QUEUE_TARGET;

/// Waits are first looked at after a refusal, when even the least may be nearly all queue.
const LEAST_AT_FIRST: Duration = QUEUE_TARGET.saturating_mul(2);
const LEAD_MAX: i8 = 8;

/// Whether most of the latest answers say yes.
#[derive(Default)]
struct Majority(i8);

impl Majority {
    fn vote(&mut self, yes: bool) -> bool {
        self.0 = (self.0 + if yes { 1 } else { -1 }).clamp(0, LEAD_MAX);
        self.0 > LEAD_MAX / 2
    }
}

#[derive(Default)]
pub(super) struct Waits {
    least: Option<Duration>,
    /// The way of most calls, if that has turned out to be longer.
    distance: Duration,
    long: Majority,
    /// The distance was only the end of a queue.
    short: Majority,
}

impl Waits {
    /// If a queue stands, returns how much of this wait was unwanted.
    pub fn observe(&mut self, wait: Duration) -> Option<Duration> {
        let least = *self.least.insert(self.least.unwrap_or(LEAST_AT_FIRST).min(wait));
        if self.short.vote(wait < self.distance / 2) {
            self.distance = wait;
        }
        let excess = wait.saturating_sub(least.max(self.distance) + QUEUE_TARGET);
        self.long.vote(!excess.is_zero()).then_some(excess)
    }

    pub fn take_as_distance(&mut self, wait: Duration) {
        *self = Waits { least: self.least, distance: self.distance.max(wait), ..Waits::default() };
    }
}
