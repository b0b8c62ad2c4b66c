//! Word that a key's guest never ran, on its way to a ledger that has not answered for a while.
//!
//! It stays true however late it arrives, and without it the key would end as `lease_lost`. So it is
//! offered long after its call has ended, and the claim is renewed meanwhile. No stop waits for it.
//!
//! If its claim carried a result, that may have been recorded instead. Such a run stays tentative until the answer.

use std::time::Duration;

use torpor_model::{Instant, OutcomeKind};
use torpor_state::{Point, ShardResponse, Token};

use super::KeyedCall;
use crate::call::CallId;
use crate::io::{Io, Signal};
use crate::shard::lease::Claim;
use crate::timed::Timed;
use crate::wire::RpcId;

pub(in crate::call) const PARKED_FOR: Duration = Duration::from_secs(3600);

/// At most as many as `Bounds::calls`. Beyond that, the oldest is given up.
#[derive(Default)]
pub(in crate::call) struct Parked(Timed<CallId, Withdrawal>);

struct Withdrawal {
    rpc: RpcId,
    token: Token,
    /// Of the result that its claim carried.
    carried: Option<OutcomeKind>,
}

impl Parked {
    pub fn next_due(&self) -> Instant {
        self.0.next_due()
    }

    pub(super) fn insert(&mut self, call: KeyedCall, rpc: RpcId, io: &mut Io) {
        if self.0.len() >= io.config.bounds.calls {
            self.end_oldest(Instant::NEVER, io);
        }
        let carried = call.carried.map(|it| it.reply.outcome.kind());
        self.0.insert(
            call.id,
            io.rpcs.expires(rpc),
            Withdrawal { rpc, token: call.token, carried },
        );
    }

    /// Returns whether the answer was for one of these.
    pub fn answered(&mut self, id: CallId, found: &ShardResponse, io: &mut Io) -> bool {
        self.0.remove(id).map(|it| it.end(id, found, io)).is_some()
    }

    pub fn poll(&mut self, io: &mut Io) {
        while self.end_oldest(io.now, io) {}
    }

    fn end_oldest(&mut self, due_by: Instant, io: &mut Io) -> bool {
        let Some((id, withdrawal)) = self.0.pop_due(due_by) else { return false };
        io.rpcs.cancel(withdrawal.rpc);
        withdrawal.end(id, &ShardResponse::Nothing, io);
        true
    }
}

impl Withdrawal {
    fn end(self, id: CallId, found: &ShardResponse, io: &mut Io) {
        io.claims.release(Claim::Key(self.token));
        let Some(carried) = self.carried else { return };
        io.signal(match found {
            // Its guest has long been stopped, so no write needs the point.
            ShardResponse::Call(record) | ShardResponse::CallThatWrote(record, _)
                if record.token == self.token
                    && record.recorded.as_ref().is_some_and(|it| it.outcome.kind() == carried) =>
            {
                Signal::Confirm(id, Point::default())
            }
            _ => Signal::Discard(id),
        });
    }
}
