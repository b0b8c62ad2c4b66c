//! The holder's side of claims: the leases under which a key's guest, a tick's firing or a job's attempt may act.
//!
//! A leader records a claim as lost only a lease after its last renewal, or after its own election. The
//! holder counts from when it asked, so its view ends first. A claim that has run out here stays so: a
//! new leader renews any claim for its first lease, also one that its predecessor has closed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use torpor_model::Instant;
use torpor_state::Token;
use torpor_state::map::{GroupId, Hash};
use torpor_state::schedules::Place;

use super::RENEW_AFTER;
use super::interim::runs_short;
use crate::config::LEASE;
use crate::io::Io;
use crate::wire::LeaderMessage;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Claim {
    Key(Token),
    Tick(Place),
    /// Of one attempt.
    Job(Token),
}

/// Bounded by the keyed calls, the firings and the attempts that hold them.
#[derive(Default)]
pub(crate) struct HeldClaims {
    /// Each with the hash that leads to its shard, through any move or split.
    ends: BTreeMap<Claim, (Hash, Instant)>,
}

impl HeldClaims {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn hold(&mut self, claim: Claim, home: Hash, ends: Instant) {
        self.ends.insert(claim, (home, ends));
    }

    pub fn release(&mut self, claim: Claim) {
        self.ends.remove(&claim);
    }

    /// When the claim ends unless it is renewed, or none if it is over.
    pub fn ends(&self, claim: Claim, now: Instant) -> Option<Instant> {
        self.ends.get(&claim).map(|(_, ends)| *ends).filter(|ends| now < *ends)
    }

    /// Ends the claims in shards that a recovery has taken back, whose leaders know nothing of them.
    pub fn revoke(&mut self, is_recovered: impl Fn(Hash) -> bool) {
        let revoked = self.ends.values_mut().filter(|(home, _)| is_recovered(*home));
        revoked.for_each(|(_, ends)| *ends = Instant(0));
    }

    /// Gives each claim that runs short the end that `later` has for its home.
    pub(super) fn prolong(&mut self, now: Instant, mut later: impl FnMut(Hash) -> Option<Instant>) {
        for (home, ends) in self.ends.values_mut().filter(|(_, ends)| runs_short(*ends, now)) {
            *ends = later(*home).unwrap_or_default().max(*ends);
        }
    }

    pub fn renewed(&mut self, claims: &[Claim], asked: Instant, now: Instant) {
        for claim in claims {
            if let Some((_, ends)) = self.ends.get_mut(claim).filter(|(_, ends)| now < *ends) {
                *ends = (asked + LEASE).max(*ends);
            }
        }
    }
}

/// Sends one message to each shard. It names claims that have run out here too, because the result of a
/// guest that ended in time can still be recorded.
pub(crate) fn renew_claims(io: &mut Io) {
    let mut due = BTreeMap::<GroupId, Vec<Claim>>::new();
    for (claim, (home, ends)) in &io.claims.ends {
        if *ends - io.now <= LEASE - RENEW_AFTER {
            due.entry(io.config.map.shard_of(*home)).or_default().push(*claim);
        }
    }
    for (shard, claims) in due {
        if let Some((leader, _)) = io.seek_leader(shard) {
            io.send_to_leader(leader, shard, LeaderMessage::RenewClaims { claims, asked: io.now });
        }
    }
}
