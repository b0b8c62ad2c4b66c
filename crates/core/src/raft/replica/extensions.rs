//! A voter's part in [extending](crate::shard::lease) leases and claims while no leader renews them.
//!
//! A holder needs a quorum's word for that, and so does a leader for its round of heartbeats. So each voter says in
//! its answers to those for how long no extension of its own has run. A round that began after all of them is *clear*.

use std::time::Duration;

use raft::GetEntriesContext;
use raft::eraftpb::Message;
use torpor_model::Instant;
use torpor_state::placement::released_to;

use super::Replica;
use crate::config::{LEASE, max_elapsed, min_elapsed};

/// It fits two bytes, and no round takes as long.
const QUIET_MAX: Duration = Duration::from_secs(16);

pub(super) struct Extensions {
    own_end: Instant,
    /// No earlier than the end of any that a follower had given when it last answered.
    followers_end: Instant,
}

impl Extensions {
    /// The last incarnation may have given one just now.
    pub fn new(now: Instant) -> Extensions {
        Extensions { own_end: now + max_elapsed(LEASE), followers_end: Instant(0) }
    }

    /// Raft leaves this field of a heartbeat's answer unused.
    pub fn report(&self, answer: &mut Message, now: Instant) {
        answer.reject_hint = (now - self.own_end).min(QUIET_MAX).as_millis() as u64;
    }

    pub fn hear(&mut self, answer: &Message, now: Instant) {
        let quiet = min_elapsed(Duration::from_millis(answer.reject_hint));
        self.followers_end = self.followers_end.max(now - quiet);
    }
}

impl Replica {
    /// Returns whether it agrees. A successor's leader hears nothing of it, so it does not after a release.
    pub fn extend_leases(&mut self, now: Instant) -> bool {
        let agrees = self.is_ready() && !self.is_self_cleared() && !self.may_be_released();
        if agrees {
            self.extensions.own_end = now + max_elapsed(LEASE);
        }
        agrees
    }

    fn may_be_released(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        let unapplied = log.entries(self.applied.index + 1, None, GetEntriesContext::empty(false));
        let has_none =
            unapplied.is_ok_and(|it| it.iter().all(|it| released_to(&it.data).is_none()));
        self.closed || self.released || !has_none
    }

    /// A round that began then or later, and has just been confirmed, is clear.
    pub fn extensions_end(&self) -> Instant {
        self.extensions.own_end.max(self.extensions.followers_end)
    }

    pub fn postpone_extensions(&mut self, by: Duration) {
        let Extensions { own_end, followers_end } = &mut self.extensions;
        (*own_end, *followers_end) = (*own_end + by, *followers_end + by);
    }
}
