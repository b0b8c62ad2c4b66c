//! A leader takes a lease or a claim for ended only as of a *clear* round of heartbeats.
//!
//! While no leader renews them, a quorum extends them. Its own clock cannot tell a leader whether that has
//! happened, so it judges by the start of the last round that a quorum answered with no word of an extension.

use std::collections::BTreeMap;

use torpor_model::Instant;
use torpor_state::planted::Bug;

use super::{Confirmable, Leader};
use crate::io::Io;

/// When each round for leases began that has yet to be confirmed.
#[derive(Default)]
pub(super) struct Rounds(pub BTreeMap<u64, Instant>);

impl Leader {
    /// Renewals usually bring a round in each tick, but the root has none.
    pub(super) fn ask_about_expiries(&mut self, now: Instant) {
        if self.grantor.awaits_round(now) || self.claims.awaits_round(now) {
            self.confirm_first(Confirmable::Expiries);
        }
    }

    pub(super) fn expire(&mut self, round: u64, extensions_end: Instant, io: &mut Io) {
        let later = self.rounds.0.split_off(&(round + 1));
        let began = std::mem::replace(&mut self.rounds.0, later).into_values().next_back();
        let is_clear =
            |began: &Instant| *began >= extensions_end || io.planted(Bug::IgnoreExtensions);
        if let Some(began) = began.filter(is_clear) {
            self.grantor.expire(began);
            self.claims.expire(began);
            self.acknowledge(io);
        }
    }
}
