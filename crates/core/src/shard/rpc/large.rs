//! RPCs that carry or ask for many bytes, and so take turns in their leader's [window](super::windows).
//!
//! A query is small, and its answer can be megabytes. So a leader first only says how large such an answer is, and
//! the query is sent again in its turn. An RPC that is given up keeps its room until its bytes have left the link.

use std::time::Duration;

use torpor_model::{Instant, Name};
use torpor_state::Query;
use torpor_state::map::{GroupId, NodeId};

use super::Rpcs;
use super::windows::Transfer;
use crate::wire::{Attempt, Op, RpcId};

/// No RPC of up to this size waits for its turn. The bounds on their number suffice.
pub(crate) const SMALL_BYTES_MAX: usize = 8 << 10;

impl Op {
    /// If it is large: whose it is, and the bytes that it carries or that its answer may.
    pub(crate) fn bulk(&self) -> Option<(&Name, usize)> {
        let (tenant, bytes) = match self {
            Op::Command(command, _) => {
                let description = command.describe();
                (description.tenant?, description.cost.bytes?.size())
            }
            Op::Query(Query::LargeCall { service, bytes_max, .. }) => (&service.tenant, *bytes_max),
            Op::Query(Query::KeyValue { access, bytes_max, .. }) => {
                (&access.service.tenant, *bytes_max)
            }
            Op::Query(_) => return None,
        };
        (bytes > SMALL_BYTES_MAX).then_some((tenant, bytes))
    }
}

impl Rpcs {
    /// Whether a pending RPC may go to `leader` now. If not, it waits until it is admitted.
    pub(super) fn has_turn(&mut self, id: RpcId, leader: NodeId, now: Instant) -> bool {
        if self.windows.leader_of(id) == Some(leader) {
            return !self.windows.is_waiting(id);
        }
        let pending = &self.pending[&id];
        let Some((tenant, bytes)) = pending.op.bulk() else { return true };
        let (is_read, expires) = (matches!(pending.op, Op::Query(_)), pending.expires);
        self.windows.join(
            id,
            Transfer { tenant: tenant.clone(), leader, bytes, is_read, expires },
            now,
        );
        false
    }

    /// The next RPC whose turn has come, and that can be sent.
    pub fn admit(&mut self, now: Instant) -> Option<RpcId> {
        let id = self.windows.admit(now)?;
        self.express.open(now);
        // Its wait may have hidden a pause, so it needs a newer check of the clock.
        self.pending.get_mut(&id).expect("only a pending one waits").ready_at = None;
        Some(id)
    }

    #[cfg(test)]
    pub fn window_bytes(&self, id: RpcId) -> Option<usize> {
        self.pending[&id].op.bulk().map(|(_, bytes)| bytes)
    }

    pub fn awaits_turn(&self, id: RpcId) -> bool {
        self.windows.is_waiting(id)
    }

    /// Its group has no leader. The last one may lead others, whose RPCs it must not hold up.
    pub fn leave_window(&mut self, id: RpcId) {
        self.windows.end(id);
    }

    /// Whether the tenant has more to store than its shards take within `patience`.
    pub fn is_backed_up(&self, tenant: &Name, patience: Duration, now: Instant) -> bool {
        self.windows.stands(tenant, patience, now)
    }

    /// The leader of `term` has answered the RPC, or says that it does not have it.
    pub fn left_link(&mut self, id: RpcId, term: u64, now: Instant) {
        let attempts = self.pending.get(&id).and_then(|pending| pending.attempts);
        if attempts.is_some_and(|it| it.term == term) || self.abandoned.remove(&id).is_some() {
            self.windows.arrived(id, now);
        }
    }

    /// The last attempts of the RPCs that were given up, and still have their room.
    pub fn abandoned(&self) -> Vec<(GroupId, Attempt)> {
        self.abandoned.values().copied().collect()
    }

    /// Whether its leader has answered with a size, so that it only waits for room or for the bytes.
    pub fn awaits_large_outcome(&self, id: RpcId) -> bool {
        self.pending.get(&id).is_some_and(|it| matches!(it.op, Op::Query(Query::LargeCall { .. })))
    }

    /// Says whether that is a change.
    pub fn pause_large_outcomes(&mut self, tenants: Vec<Name>) -> bool {
        std::mem::replace(&mut self.windows.paused, tenants) != self.windows.paused
    }

    /// Takes a leader's word that the record of a key has `bytes`. Returns false if that is the RPC's answer.
    pub fn ask_for_large_outcome(&mut self, id: RpcId, term: u64, bytes: usize) -> bool {
        let Some(pending) = self.pending.get_mut(&id) else { return false };
        let call = pending.op.call().filter(|_| !pending.forgoes_outcome);
        let Some((service, key)) = call else { return false };
        let is_known = matches!(pending.op, Op::Query(Query::LargeCall { bytes_max, .. }) if bytes_max >= bytes);
        if let Some(attempts) = pending.attempts.as_mut().filter(|it| it.term == term && !is_known)
        {
            let (service, key) = (service.clone(), key.clone());
            pending.op = Op::Query(Query::LargeCall { service, key, bytes_max: bytes });
            attempts.inquire_at = None;
            self.windows.end(id);
        }
        true
    }

    /// Nobody would read the outcome of the RPC's key, so a large one is not fetched.
    pub fn forgo_outcome(&mut self, id: RpcId) {
        self.pending.get_mut(&id).expect("it is pending").forgoes_outcome = true;
    }
}
