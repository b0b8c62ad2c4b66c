//! A duplicate waits in memory for the claim of the request that has its key.
//!
//! The ledger's leader says when that claim has ended, and the duplicate then asks for the outcome. That word
//! is only a hint, which a new leader does not give, nor any for a holder that is silent. So the duplicate also looks now and then.

use std::time::Duration;

use torpor_state::Token;

use super::{Keyed, KeyedCall};
use crate::io::Io;

const LOOK_AFTER: Duration = Duration::from_millis(250);

impl Keyed {
    pub(super) fn watch(&mut self, mut call: KeyedCall, claim: Token, io: &Io) {
        if call.awaited {
            call.watches = Some(claim);
            self.watchers.insert((claim, call.token.number), call.id);
            // The last look leaves time for its answer.
            let last = call.deadline.less(super::RECORD_MARGIN_MAX).at();
            let due = if io.now < last { last.min(io.now + LOOK_AFTER) } else { call.answer_by() };
            self.calls.insert(call.id, due, call);
        }
    }

    pub(super) fn unwatch(&mut self, call: &mut KeyedCall) {
        if let Some(claim) = call.watches.take() {
            self.watchers.remove(&(claim, call.token.number));
        }
    }

    pub fn claim_ended(&mut self, claim: Token, io: &mut Io) {
        while let Some((_, &id)) = self.watchers.range((claim, 0)..=(claim, u64::MAX)).next() {
            let mut call = self.calls.remove(id).expect("it watches");
            self.unwatch(&mut call);
            call.look(io);
            self.wait(call, io);
        }
    }
}
