//! The ledger leader's timing of open claims.
//!
//! Nothing is read from disk and nothing is closed on a timer. A claim that this table does not know
//! to be alive is closed when somebody next asks about its key, and until then nobody can tell.

use std::collections::BTreeMap;

use torpor_model::Instant;

use crate::config::LEASE;
use crate::state::Token;

/// Holds only claims renewed within one lease, so the holders' own bounds bound it.
pub(super) struct Claims {
    /// Claims from earlier terms get one lease to find their new leader.
    inherited_until: Instant,
    ends: BTreeMap<Token, Instant>,
}

impl Claims {
    pub fn new(now: Instant) -> Claims {
        Claims { inherited_until: now + LEASE, ends: BTreeMap::new() }
    }

    pub fn is_alive(&self, token: Token, now: Instant) -> bool {
        now < self.inherited_until || self.ends.get(&token).is_some_and(|ends| now < *ends)
    }

    pub fn open(&mut self, token: Token, now: Instant) {
        self.ends.insert(token, now + LEASE);
    }

    pub fn renew(&mut self, token: Token, now: Instant) {
        if self.is_alive(token, now) {
            self.open(token, now);
        }
    }

    pub fn close(&mut self, token: Token) {
        self.ends.remove(&token);
    }

    pub fn tick(&mut self, now: Instant) {
        self.ends.retain(|_, ends| now < *ends);
    }
}
