//! A claim from a node that has no replica of the ledger is looked up first, so that a replay commits nothing.

use torpor_model::Instant;
use torpor_state::disk::Read;
use torpor_state::{Command, Query, ShardResponse, Token};

use super::{Leader, Requester};
use crate::io::{Io, Reader};
use crate::shard::lease::RouteLeases;
use crate::wire::{Op, Rpc};

/// A claim whose key is being read. It is an open request.
pub(super) struct Lookup {
    rpc: Rpc,
    since: Instant,
}

impl Leader {
    /// Gives the RPC back unless it is such a claim. A replica has looked for itself.
    pub(super) fn look_up(&mut self, requester: Requester, rpc: Rpc, io: &mut Io) -> Option<Rpc> {
        let (group, term) = (self.group, self.term);
        let Op::Command(Command::Begin(begin), _) = &rpc.op else { return Some(rpc) };
        if io.config.map.replicas(group).contains(&requester.node) {
            return Some(rpc);
        }
        let query = Query::Call { service: begin.service.clone(), key: begin.key.clone() };
        io.read(Read::Query { group, query }, Reader::Replay { group, term, requester });
        self.requests.lookups.insert(requester, Lookup { rpc, since: io.now });
        None
    }

    /// A claim must not enter the log after its withdrawal, which would miss it.
    pub(super) fn withdraw_lookup(&mut self, token: Token) {
        for Lookup { rpc, .. } in self.requests.lookups.values_mut() {
            if matches!(&rpc.op, Op::Command(Command::Begin(it), _) if it.token == token) {
                rpc.expires = Instant(0);
            }
        }
    }

    pub(crate) fn looked_up(
        &mut self,
        requester: Requester,
        found: ShardResponse,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let Lookup { rpc, since } = self.requests.lookups.remove(&requester).expect("it was read");
        let asker = requester.node;
        let is_beside = asker != io.config.node && io.peers.shares_clock(asker);
        let needs_check = is_beside || io.peers.stranger_since(asker).is_some();
        if io.now >= rpc.expires {
            self.requests.forget(requester);
        } else if leases.may_replay(self.group, &found, io)
            && (!needs_check || io.peers.clock.check(since))
        {
            self.found(requester, found, io);
        } else {
            self.carry_out(requester, rpc.op, io);
        }
    }
}
