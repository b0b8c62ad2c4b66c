//! Asks that wait at the leader, in a line for each tenant.
//!
//! To its sender such an RPC is only late: it is judged, also by its expiry, when it leaves its line.
//! One that finds no room here is dropped, and its sender repeats it.

use std::collections::BTreeMap;

use torpor_fair::{FairQueue, Turn};
use torpor_model::{Instant, Name};
use torpor_state::{Command, Token};

use super::Requester;
use crate::wire::{Op, Rpc};

pub(super) const BYTES_MAX: usize = 16 << 20;
/// What an RPC takes in memory beyond its size on the wire.
const ASK_BYTES_MIN: usize = 1 << 10;

/// What an RPC counts as in a line.
pub(super) fn bytes_of(rpc: &impl serde::Serialize) -> usize {
    ASK_BYTES_MIN + torpor_state::size_of(rpc)
}

#[derive(Default)]
pub(super) struct Lines {
    /// Each with its place in the queue for the log, if it waits for that.
    rpcs: BTreeMap<Requester, (Rpc, Option<Turn>)>,
    queue: FairQueue<Name, Requester>,
}

impl Lines {
    pub fn len(&self) -> usize {
        self.rpcs.len()
    }

    pub fn has(&self, requester: Requester) -> bool {
        self.rpcs.contains_key(&requester)
    }

    /// A repeat takes the place of the attempt before it, as it may expire later.
    pub fn join(
        &mut self,
        tenant: Name,
        requester: Requester,
        rpc: Rpc,
        turn: Option<Turn>,
        now: Instant,
    ) {
        if let Some((earlier, _)) = self.rpcs.get_mut(&requester) {
            return *earlier = rpc;
        }
        let bytes = bytes_of(&rpc);
        if self.queue.has_room_for(&tenant, bytes, BYTES_MAX) {
            self.queue.push(&tenant, requester, bytes, now);
            self.rpcs.insert(requester, (rpc, turn));
        }
    }

    pub fn ops_mut(&mut self) -> impl Iterator<Item = &mut Op> {
        self.rpcs.values_mut().map(|(rpc, _)| &mut rpc.op)
    }

    /// A claim that still waits must not enter the log after its withdrawal, which would miss it.
    pub fn withdraw(&mut self, token: Token) {
        let is_claim =
            |op: &Op| matches!(op, Op::Command(Command::Begin(it), _) if it.token == token);
        if let Some((rpc, _)) = self.rpcs.values_mut().find(|(rpc, _)| is_claim(&rpc.op)) {
            rpc.expires = Instant(0);
        }
    }

    /// The first RPC of the next line whose first has expired or `may_go`.
    pub fn pop(
        &mut self,
        now: Instant,
        mut may_go: impl FnMut(&Rpc) -> bool,
    ) -> Option<(Requester, Rpc, Option<Turn>)> {
        let (_, requester) = self.queue.pop_if(|head| {
            let (rpc, turn) = &self.rpcs[head.item];
            now >= rpc.expires || (turn.as_ref().is_none_or(Turn::has_come) && may_go(rpc))
        })?;
        let (rpc, turn) = self.rpcs.remove(&requester).expect("it waits");
        Some((requester, rpc, turn))
    }
}
