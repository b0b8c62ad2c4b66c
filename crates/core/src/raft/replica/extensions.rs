//! A voter's part in [extending](crate::shard::lease) leases and claims while no leader renews them.
//!
//! A holder needs a quorum's word for that, and so does a leader for its round of heartbeats. So each voter says in
//! its answers to those for how long no extension of its own has run. A round is *clear* if it began after those
//! of all who have answered it.

use std::collections::BTreeMap;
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
    /// For each follower, the last round that it has answered, and no earlier than the end of any that it had given.
    followers: BTreeMap<u64, (u64, Instant)>,
}

impl Extensions {
    /// The last incarnation may have given one just now.
    pub fn new(now: Instant) -> Extensions {
        Extensions { own_end: now + max_elapsed(LEASE), followers: BTreeMap::new() }
    }

    /// Raft leaves this field of a heartbeat's answer unused.
    pub fn report(&self, answer: &mut Message, now: Instant) {
        answer.reject_hint = (now - self.own_end).min(QUIET_MAX).as_millis() as u64;
    }

    pub fn hear(&mut self, answer: &Message, now: Instant) {
        let quiet = min_elapsed(Duration::from_millis(answer.reject_hint));
        let answered = answer.context[..].try_into().map_or(0, u64::from_be_bytes);
        let (round, end) = self.followers.entry(answer.from).or_default();
        (*round, *end) = (answered.max(*round), (now - quiet).max(*end));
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

    /// A quorum has just `confirmed` a round. That or an earlier one is clear if it began then or later.
    pub fn extensions_end(&self, confirmed: u64) -> Instant {
        let answered = self.extensions.followers.values().filter(|(round, _)| *round >= confirmed);
        answered.map(|(_, end)| *end).fold(self.extensions.own_end, Instant::max)
    }

    pub fn postpone_extensions(&mut self, by: Duration) {
        let Extensions { own_end, followers } = &mut self.extensions;
        followers.values_mut().map(|(_, end)| end).chain([own_end]).for_each(|it| *it = *it + by);
    }
}
