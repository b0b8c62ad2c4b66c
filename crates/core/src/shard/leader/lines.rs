//! Asks that wait at the leader, in a line for each tenant.
//!
//! To its sender such an RPC is only late: it is judged, also by its expiry, when it leaves its line.
//! One that finds no room here is dropped, and its sender repeats it.

use std::collections::{BTreeMap, VecDeque};

use torpor_fair::may_take;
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
    /// Each with the bytes that it counts as.
    rpcs: BTreeMap<Requester, (Rpc, usize)>,
    /// No line is empty, and each has one place in `turns`.
    lines: BTreeMap<Name, Line>,
    turns: VecDeque<Name>,
    bytes: usize,
}

#[derive(Default)]
struct Line {
    requesters: VecDeque<Requester>,
    bytes: usize,
}

impl Lines {
    pub fn len(&self) -> usize {
        self.rpcs.len()
    }

    pub fn has(&self, requester: Requester) -> bool {
        self.rpcs.contains_key(&requester)
    }

    /// A repeat takes the place of the attempt before it, as it may expire later.
    pub fn join(&mut self, tenant: Name, requester: Requester, rpc: Rpc) {
        if let Some((earlier, _)) = self.rpcs.get_mut(&requester) {
            return *earlier = rpc;
        }
        let bytes = bytes_of(&rpc);
        let held = self.lines.get(&tenant).map_or(0, |line| line.bytes);
        if !may_take(held, BYTES_MAX.saturating_sub(self.bytes + bytes)) {
            return;
        }
        let line = self.lines.entry(tenant).or_insert_with_key(|tenant| {
            self.turns.push_back(tenant.clone());
            Line::default()
        });
        line.requesters.push_back(requester);
        line.bytes += bytes;
        self.bytes += bytes;
        self.rpcs.insert(requester, (rpc, bytes));
    }

    /// A claim that still waits must not enter the log after its withdrawal, which would miss it.
    pub fn withdraw(&mut self, token: Token) {
        let is_claim =
            |op: &Op| matches!(op, Op::Command(Command::Begin(it), _) if it.token == token);
        if let Some((rpc, _)) = self.rpcs.values_mut().find(|(rpc, _)| is_claim(&rpc.op)) {
            rpc.expires = Instant(0);
        }
    }

    /// The first RPC of the next line whose first has expired or `may_go`. That line then comes last.
    pub fn pop(
        &mut self,
        now: Instant,
        mut may_go: impl FnMut(&Rpc) -> bool,
    ) -> Option<(Requester, Rpc)> {
        let place = self.turns.iter().position(|tenant| {
            let (first, _) = &self.rpcs[&self.lines[tenant].requesters[0]];
            now >= first.expires || may_go(first)
        })?;
        let tenant = self.turns.remove(place).expect("just found");
        let line = self.lines.get_mut(&tenant).expect("a turn has a line");
        let requester = line.requesters.pop_front().expect("no line is empty");
        let (rpc, bytes) = self.rpcs.remove(&requester).expect("it waits");
        line.bytes -= bytes;
        self.bytes -= bytes;
        match line.requesters.is_empty() {
            true => _ = self.lines.remove(&tenant),
            false => self.turns.push_back(tenant),
        }
        Some((requester, rpc))
    }
}
