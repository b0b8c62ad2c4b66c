//! Whether a replica has caught up with its leader, so that a quorum can do without another.
//!
//! Appends and heartbeats say how far the leader has committed. After a start or a silence, a replica must
//! apply as far as it first hears, which also shows what code it has missed. From then on only its log
//! counts, as a commit needs no more. That may be seconds behind, so that load alone makes no node unready.

use std::time::Duration;

use torpor_model::Instant;

use crate::config::{LEASE, TICK};

/// A replica that gets this near to its leader has caught up.
const NEAR: Duration = Duration::from_secs(1);
/// One that still lacks what was committed this long ago has fallen behind.
const FAR: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
pub(super) struct Lag {
    heard_at: Option<Instant>,
    committed: u64,
    must_apply: u64,
    /// What it hears first may have lain in its socket, so all that it hears until then counts as first.
    first_until: Instant,
    /// An index that its log has yet to reach, and since when that is known to be committed.
    goal: Option<(u64, Instant)>,
    is_level: bool,
}

impl Lag {
    pub fn hear(&mut self, committed: u64, now: Instant) {
        if !self.is_informed(now) {
            *self = Lag { first_until: now + TICK, ..Lag::default() };
        }
        if now < self.first_until {
            self.must_apply = self.must_apply.max(committed);
        }
        (self.heard_at, self.committed) = (Some(now), self.committed.max(committed));
    }

    /// `last` is the last entry of its log that it knows to be committed.
    pub fn advance(&mut self, last: u64, applied: u64, now: Instant) {
        let reached = self.goal.take_if(|(goal, _)| last >= *goal);
        let is_near = last >= self.committed || reached.is_some_and(|(_, at)| now - at <= NEAR);
        self.goal = self.goal.or((last < self.committed).then_some((self.committed, now)));
        let is_far = self.goal.is_some_and(|(_, at)| now - at > FAR);
        self.is_level = (self.is_level || is_near) && !is_far && applied >= self.must_apply;
    }

    /// For a successor whose log goes on from `base`. It lacks what its parent committed after that, and may never get as far.
    pub fn up_to(self, base: u64) -> Lag {
        Lag {
            committed: self.committed.min(base),
            must_apply: self.must_apply.min(base),
            goal: self.goal.filter(|(goal, _)| *goal <= base),
            ..self
        }
    }

    /// Whether it has heard from a leader lately.
    pub fn is_informed(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now - at < LEASE)
    }

    pub fn is_level(&self, now: Instant) -> bool {
        self.is_level && self.is_informed(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is level after each tick, in which the leader commits 10 entries and it gets `speed`.
    fn follow(lag: &mut Lag, ticks: std::ops::Range<u32>, last: &mut u64, speed: u64) -> Vec<bool> {
        let tick = |tick: u32| {
            let (now, committed) = (Instant(0) + TICK * tick, 1000 + 10 * u64::from(tick));
            lag.hear(committed, now);
            *last = (*last + speed).min(committed - 5);
            lag.advance(*last, *last, now);
            lag.is_level(now)
        };
        ticks.map(tick).collect()
    }

    #[test]
    fn a_replica_is_level_only_near_a_leader_that_moves_on() {
        let (mut lag, mut last) = (Lag::default(), 0);
        assert!(!follow(&mut lag, 0..80, &mut last, 20).contains(&true));
        assert!(follow(&mut lag, 80..110, &mut last, 20)[29]);
        assert!(!follow(&mut lag, 110..130, &mut last, 0).contains(&false), "a short stall");
        assert!(!follow(&mut lag, 130..150, &mut last, 0)[19]);
        assert!(follow(&mut lag, 150..160, &mut last, 1000)[9]);
        assert!(!follow(&mut lag, 200..201, &mut last, 20)[0], "a silence");
    }

    #[test]
    fn a_quiet_successor_is_level_although_its_parent_committed_more() {
        let mut parent = Lag::default();
        parent.hear(10, Instant(0));
        parent.advance(7, 7, Instant(0));
        let mut lag = parent.up_to(7);
        for now in (1..50).map(|tick| Instant(0) + TICK * tick) {
            lag.hear(8, now);
            lag.advance(8, 8, now);
            assert!(lag.is_level(now), "{now:?}");
        }
    }
}
