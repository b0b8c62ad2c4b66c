//! How fast a shard's firings start.
//!
//! A burst waits at the leader. In the holders' queues it would be refused, and in the core's turns it would hold
//! up other calls. The window's size follows the share of refusals and not their number. The backlog keeps that
//! share small for a tenant whose firings are all refused, as long as others have ticks that wait.
//!
//! A claim is a commit like any other. If it was slow, so were other tenants' writes, and the next claim waits,
//! unless that could cost ticks their grace.

use std::time::Duration;

use torpor_model::Instant;

use crate::event::RequestId;
use crate::timed::Timed;

const CALLS_MIN: usize = 2;
const CALLS_MAX: usize = 32;
/// A call leaves the window early, so that slow guests do not hold up other services. On busy nodes all calls are
/// slow, and would then pile up, to be lost together with a node. So a call stays for this many usual overheads
/// or commits. Only calls that end show the first, and the second is what a guest waits for when it writes.
const STAY_OVERHEADS: u32 = 4;
const STAY_MIN: Duration = Duration::from_millis(25);
const STAY_MAX: Duration = Duration::from_millis(1000);
/// An overhead includes the wait for a cell, which one tenant can make long. So it counts for less than a commit.
const OVERHEAD_STAY_MAX: Duration = Duration::from_millis(250);
/// The latest call makes up one part in this many of the usual overhead.
const OVERHEAD_PARTS: u32 = 8;
/// A refusal shrinks the window by as much as this many calls that ran make it grow.
const REFUSAL_WEIGHT: usize = 4;
/// A claim may take this much longer than the quickest.
const CLAIM_DELAY_MAX: Duration = Duration::from_millis(2);
/// So a shard still starts about 500 firings a second.
const REST_MAX: Duration = Duration::from_millis(50);

pub(super) struct Window {
    calls: Timed<RequestId, ()>,
    size: usize,
    /// What recent calls took beyond their guests' time.
    overhead: Duration,
    claimed_at: Instant,
    last_claim: Duration,
    quickest_claim: Duration,
    rests_until: Option<Instant>,
}

impl Default for Window {
    fn default() -> Window {
        let (calls, overhead, claimed_at, last_claim, rests_until) = Default::default();
        Window {
            calls,
            size: CALLS_MAX,
            overhead,
            claimed_at,
            last_claim,
            quickest_claim: Duration::MAX,
            rests_until,
        }
    }
}

impl Window {
    /// How many ticks may be claimed and not started.
    pub fn claims_max(&self) -> usize {
        if self.rests_until.is_some() { 0 } else { self.size }
    }

    pub fn rests_until(&self) -> Instant {
        self.rests_until.unwrap_or(Instant::NEVER)
    }

    pub fn claiming(&mut self, now: Instant) {
        self.claimed_at = now;
    }

    /// `rest` says how long to wait after a delay, if other tenants are writing.
    ///
    /// So many ticks are `waiting`, with about that much grace left. Rests may take half of it.
    pub fn claimed(
        &mut self,
        rest: impl FnOnce(Duration) -> Option<Duration>,
        (waiting, grace_left): (usize, Duration),
        now: Instant,
    ) {
        let took = now - self.claimed_at;
        (self.last_claim, self.quickest_claim) = (took, self.quickest_claim.min(took));
        let rest = (took - self.quickest_claim).checked_sub(CLAIM_DELAY_MAX).and_then(rest);
        let has_time = REST_MAX * waiting.div_ceil(self.size) as u32 <= grace_left / 2;
        self.rests_until = rest.filter(|_| has_time).map(|it| now + it.min(REST_MAX));
    }

    /// When it may next have room.
    pub fn opens_at(&self) -> Instant {
        if self.calls.len() < self.size { Instant(0) } else { self.calls.next_due() }
    }

    pub fn has_room(&mut self, now: Instant) -> bool {
        self.rests_until.take_if(|until| *until <= now);
        while self.calls.pop_due(now).is_some() {}
        self.calls.len() < self.size
    }

    pub fn enter(&mut self, id: RequestId, now: Instant) {
        let for_overhead = (STAY_OVERHEADS * self.overhead).min(OVERHEAD_STAY_MAX);
        let stay = for_overhead.max(STAY_OVERHEADS * self.last_claim).clamp(STAY_MIN, STAY_MAX);
        self.calls.insert(id, now + stay, ());
    }

    pub fn ran(&mut self, id: RequestId, overhead: Duration) {
        self.calls.remove(id);
        self.grow(overhead.min(OVERHEAD_STAY_MAX));
    }

    /// The call keeps its place for the whole stay, or quick refusals would speed the attempts up.
    pub fn refused(&mut self) {
        self.size = self.size.saturating_sub(REFUSAL_WEIGHT).max(CALLS_MIN);
    }

    /// Slow guests tell nothing until they end, so each tick counts as a prompt call.
    pub fn tick(&mut self) {
        self.last_claim = self.last_claim * (OVERHEAD_PARTS - 1) / OVERHEAD_PARTS;
        self.grow(Duration::ZERO);
    }

    fn grow(&mut self, overhead: Duration) {
        self.overhead = (self.overhead * (OVERHEAD_PARTS - 1) + overhead) / OVERHEAD_PARTS;
        self.size = CALLS_MAX.min(self.size + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it rests after a quick claim and then one that took `took_ms`.
    fn rests(took_ms: u64, is_shared: bool, waiting: usize, grace_left_s: u64) -> bool {
        let (mut window, left) = (Window::default(), (waiting, Duration::from_secs(grace_left_s)));
        for took in [1, took_ms].map(Duration::from_millis) {
            window.claiming(Instant(0));
            window.claimed(|delay| is_shared.then_some(delay), left, Instant(0) + took);
        }
        window.claims_max() == 0
    }

    #[test]
    fn calls_keep_their_places_for_longer_once_a_claim_was_slow() {
        let has_room_after_100_ms = |claim_ms| {
            let (mut window, now) =
                (Window::default(), Instant(0) + Duration::from_millis(claim_ms));
            window.claimed(|_| None, (0, Duration::ZERO), now);
            (0..CALLS_MAX as u64).for_each(|it| window.enter(RequestId(it), now));
            window.has_room(now + Duration::from_millis(100))
        };
        assert_eq!([1, 100].map(has_room_after_100_ms), [true, false]);
    }

    #[test]
    fn it_rests_only_after_a_slow_claim_beside_other_tenants() {
        assert!(rests(20, true, 1000, 60));
        assert!(!rests(2, true, 1000, 60) && !rests(20, false, 1000, 60));
    }

    #[test]
    fn it_does_not_rest_if_the_waiting_ticks_need_their_grace() {
        assert!(rests(20, true, 10_000, 60));
        assert!(!rests(20, true, 10_000, 20));
    }
}
