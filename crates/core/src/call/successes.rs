//! The attempts that have lately succeeded here for other nodes.
//!
//! A result travels only on the direct link, and is lost if that breaks. Its job would then run again, with every node
//! up. So after a break the holder repeats these on a lane that takes a detour, while their entry still waits for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::call::job::is_success;
use torpor_model::call::{LedgerStatus, Reply, Response};
use torpor_model::{Generation, Instant, Outcome};
use torpor_state::Incarnation;
use torpor_state::map::NodeId;

use super::CallId;
use crate::config::LEASE;
use crate::event::RequestId;

/// A break shows within a lease, and the entry then waits for another.
const KEPT_FOR: Duration = LEASE.saturating_mul(2);
/// Beyond this, the oldest is forgotten.
const KEPT_MAX: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Success {
    pub id: RequestId,
    status: u16,
    generation: Option<Generation>,
}

#[derive(Default)]
pub(crate) struct Successes(VecDeque<Kept>);

struct Kept {
    entry: (NodeId, Incarnation),
    success: Success,
    until: Instant,
    may_be_lost: bool,
}

impl Success {
    pub(crate) fn reply(self) -> Reply {
        let (headers, body, call, side, timing) = Default::default();
        let outcome = Outcome::Success(Response { status: self.status, headers, body });
        let (generation, ledger_status) = (self.generation, LedgerStatus::Unkeyed);
        Reply { outcome, call, generation, side, ledger_status, timing }
    }
}

impl Successes {
    pub(super) fn keep(&mut self, id: CallId, reply: &Reply, now: Instant) {
        if let Outcome::Success(Response { status, .. }) = reply.outcome
            && is_success(status)
        {
            if self.0.len() == KEPT_MAX {
                self.0.pop_front();
            }
            let success = Success { id: id.request, status, generation: reply.generation };
            let entry = (id.entry, id.incarnation);
            self.0.push_back(Kept { entry, success, until: now + KEPT_FOR, may_be_lost: false });
        }
    }

    /// Any that was sent to `entry` may have been lost.
    pub fn doubt(&mut self, entry: NodeId) {
        self.0.iter_mut().filter(|it| it.entry.0 == entry).for_each(|it| it.may_be_lost = true);
    }

    /// Those to repeat on this tick, for each entry. A link that is silent has a relay long before it counts as broken.
    pub fn tick(
        &mut self,
        is_relayed: impl Fn(NodeId) -> bool,
        now: Instant,
    ) -> BTreeMap<(NodeId, Incarnation), Vec<Success>> {
        while self.0.pop_front_if(|it| it.until <= now).is_some() {}
        let mut repeats = BTreeMap::<_, Vec<_>>::new();
        for kept in self.0.iter().filter(|it| it.may_be_lost || is_relayed(it.entry.0)) {
            repeats.entry(kept.entry).or_default().push(kept.success);
        }
        repeats
    }

    /// Those that were for this entry.
    pub fn of(&self, entry: (NodeId, Incarnation)) -> Vec<Success> {
        self.0.iter().filter(|it| it.entry == entry).map(|it| it.success).collect()
    }
}
