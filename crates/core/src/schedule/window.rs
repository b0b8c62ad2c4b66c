//! How fast a shard's firings start.
//!
//! A burst waits at the leader. In the holders' queues it would be refused, and in the core's turns it would hold
//! up other calls. The window's size follows the share of refusals and not their number. The backlog keeps that
//! share small for a tenant whose firings are all refused, as long as others have ticks that wait.

use std::time::Duration;

use torpor_model::Instant;

use crate::event::RequestId;
use crate::timed::Timed;

const CALLS_MIN: usize = 2;
const CALLS_MAX: usize = 32;
/// A call leaves the window early, so that slow guests do not hold up other services. On busy nodes all calls are
/// slow, and would then pile up, to be lost together with a node. So a call stays for this many usual overheads.
const STAY_OVERHEADS: u32 = 4;
const STAY_MIN: Duration = Duration::from_millis(25);
const STAY_MAX: Duration = Duration::from_millis(250);
/// The latest call makes up one part in this many of the usual overhead.
const OVERHEAD_PARTS: u32 = 8;
/// A refusal shrinks the window by as much as this many calls that ran make it grow.
const REFUSAL_WEIGHT: usize = 4;

pub(super) struct Window {
    calls: Timed<RequestId, ()>,
    size: usize,
    /// What recent calls took beyond their guests' time.
    overhead: Duration,
}

impl Default for Window {
    fn default() -> Window {
        Window { calls: Timed::default(), size: CALLS_MAX, overhead: Duration::ZERO }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.size
    }

    /// When it may next have room.
    pub fn opens_at(&self) -> Instant {
        if self.calls.len() < self.size { Instant(0) } else { self.calls.next_due() }
    }

    pub fn has_room(&mut self, now: Instant) -> bool {
        while self.calls.pop_due(now).is_some() {}
        self.calls.len() < self.size
    }

    pub fn enter(&mut self, id: RequestId, now: Instant) {
        let stay = (STAY_OVERHEADS * self.overhead).clamp(STAY_MIN, STAY_MAX);
        self.calls.insert(id, now + stay, ());
    }

    pub fn ran(&mut self, id: RequestId, overhead: Duration) {
        self.calls.remove(id);
        self.grow(overhead.min(STAY_MAX));
    }

    /// The call keeps its place for the whole stay, or quick refusals would speed the attempts up.
    pub fn refused(&mut self) {
        self.size = self.size.saturating_sub(REFUSAL_WEIGHT).max(CALLS_MIN);
    }

    /// Slow guests tell nothing until they end, so each tick counts as a prompt call.
    pub fn tick(&mut self) {
        self.grow(Duration::ZERO);
    }

    fn grow(&mut self, overhead: Duration) {
        self.overhead = (self.overhead * (OVERHEAD_PARTS - 1) + overhead) / OVERHEAD_PARTS;
        self.size = CALLS_MAX.min(self.size + 1);
    }
}
