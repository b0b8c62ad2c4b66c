//! Leaders' answers, each for the protocol that asked.

use torpor_model::tenant::Usage;
use torpor_model::{Instant, Name};
use torpor_state::{Point, ShardResponse};

use crate::node::Node;
use crate::shard::rpc::RpcCaller;
use crate::wire::{RpcId, RpcMessage};
use crate::{schedule, tenancy};

impl Node {
    /// These tenants' large recorded outcomes are not fetched until the next call of this, as the
    /// driver has yet to pass on earlier ones.
    pub fn pause_large_outcomes(&mut self, tenants: Vec<Name>) {
        if self.io.rpcs.pause_large_outcomes(tenants) {
            self.io.send_large_rpcs();
        }
    }

    pub(super) fn receive_rpc(&mut self, message: RpcMessage) {
        let io = &mut self.io;
        match message {
            RpcMessage::Answer { rpc, term, found: ShardResponse::Larger { bytes }, .. }
                if io.rpcs.ask_for_large_outcome(rpc, term, bytes) =>
            {
                io.send_rpc(rpc);
            }
            RpcMessage::Answer { rpc, term, found, at } => {
                io.rpcs.left_link(rpc, term, io.now);
                io.send_large_rpcs();
                let checked = io.rpcs.check_after_recovery(
                    (rpc, term),
                    (found, at),
                    io.recovery_epoch,
                    &io.config.map,
                );
                let Some((found, at)) = checked else {
                    if io.rpcs.is_unsent(rpc) {
                        io.send_rpc(rpc);
                    }
                    return;
                };
                let was_sent_twice = io.rpcs.was_sent_twice(rpc);
                if let Some((caller, asked)) = io.rpcs.answer(rpc, term) {
                    if let (RpcCaller::Keyed(id), true) = (caller, was_sent_twice) {
                        self.keyed.doubt(id, &found, asked, io.now);
                    }
                    self.answered_at(caller, rpc, &found, at);
                    self.answered(caller, rpc, found, asked);
                }
            }
            RpcMessage::Recorded { rpc, term, record, at } => {
                if let Some(found) = io.rpcs.with_own_success(rpc, record) {
                    self.receive_rpc(RpcMessage::Answer { rpc, term, found, at });
                }
            }
            RpcMessage::ClaimEnded(claim) => self.keyed.claim_ended(claim, io),
            RpcMessage::Missing(attempt) if io.rpcs.missing(attempt) => io.send_rpc(attempt.id),
            RpcMessage::Missing(attempt) if !io.rpcs.is_pending(attempt.id) => {
                io.rpcs.left_link(attempt.id, attempt.term, io.now);
                io.send_large_rpcs();
            }
            RpcMessage::Missing(_) => {}
        }
    }

    /// Claims and writes keep the point of their answer, by which a recovery's losses show.
    fn answered_at(&mut self, caller: RpcCaller, rpc: RpcId, found: &ShardResponse, at: Point) {
        if let RpcCaller::Keyed(id) = caller {
            self.keyed.answered_at(id, at);
        } else if let (ShardResponse::KeyValue(_), Some(id)) =
            (found, self.io.accounts.host_call_of(rpc))
        {
            self.host_calls.done_at(id, at, &mut self.cells);
            let usage = Usage { key_value_operations: 1, ..Usage::default() };
            self.cells.bill(id.activation, usage, &mut self.io);
        }
    }

    pub(in crate::node) fn answered(
        &mut self,
        caller: RpcCaller,
        rpc: RpcId,
        found: ShardResponse,
        asked: Instant,
    ) {
        let io = &mut self.io;
        match caller {
            RpcCaller::Control(id) => self.control.answered(id, rpc, found, io),
            RpcCaller::MapCheck => self.root_answered(found),
            RpcCaller::Channels => self.channels.answered(rpc, found, io),
            RpcCaller::Name => self.names.answered(rpc, found, asked, io),
            RpcCaller::Retirement => self.names.retirements.answered(rpc, found, io),
            RpcCaller::Account => tenancy::answered(rpc, found, io),
            RpcCaller::Collector(group) => self.repair.collector.answered(group, found),
            RpcCaller::Keyed(id) => self.keyed.answered(id, found, asked, &self.leases, io),
            RpcCaller::HostCall(id) => {
                self.host_calls.answered(id, found, &mut self.cells, &self.leases, io)
            }
            RpcCaller::Job => self.attempts_recorded(rpc),
            RpcCaller::Firing => schedule::former_recorded(rpc, io),
        }
    }
}
