//! Commands whose senders are in no hurry. They share one commit, however many nodes send them.

use torpor_model::Instant;

use super::Requester;
use crate::config::TICK;
use crate::wire::{Guard, Rpc};

/// So many are worth a commit at once.
const WAITING_MAX: usize = 256;

#[derive(Default)]
pub(super) struct PatientRpcs {
    waiting: Vec<(Requester, Rpc)>,
    since: Instant,
}

impl PatientRpcs {
    pub fn push(&mut self, requester: Requester, rpc: Rpc, now: Instant) {
        if self.waiting.is_empty() {
            self.since = now;
        }
        self.waiting.push((requester, rpc));
    }

    /// Is called in each step, and so at least on every tick.
    pub fn take_due(&mut self, now: Instant) -> Vec<(Requester, Rpc)> {
        let is_due =
            now + TICK >= self.since + Guard::PATIENCE || self.waiting.len() >= WAITING_MAX;
        if is_due { std::mem::take(&mut self.waiting) } else { Vec::new() }
    }
}
