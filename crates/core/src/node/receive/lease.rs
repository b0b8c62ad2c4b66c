//! Grants and renewals of route leases, subleases and claims.

use torpor_state::map::NodeId;

use crate::node::Node;
use crate::shard::lease::{SubleaseEpoch, receive_sublease};
use crate::wire::{LeaderMessage, LeaseMessage, SubleaseMessage};

impl Node {
    pub(super) fn receive_lease(&mut self, from: NodeId, message: LeaseMessage) {
        let io = &mut self.io;
        let incarnation = io.peers.incarnation(from).expect("it was just heard");
        match message {
            LeaseMessage::AskBegun { successor, asked } => {
                if self.has_yet_to_begin(successor) {
                    self.io.send(from, LeaseMessage::NotBegun { successor, asked });
                }
            }
            LeaseMessage::NotBegun { successor, asked } => {
                self.leases.interim.not_begun.agreed(from, successor, asked)
            }
            LeaseMessage::AskGoOn { shard, asked } => {
                let is_sound = self.groups.get(&shard).is_some_and(|it| it.replica.votes());
                if is_sound && !io.gossip.known().is_sealed(shard) {
                    io.send(from, LeaseMessage::GoOn { shard, asked });
                }
            }
            LeaseMessage::AskLetGo { successor } => {
                if self.leases.has_let_go(successor, io) {
                    io.send_to_leader(from, successor, LeaderMessage::LetGo);
                }
            }
            // A renewal must not hide a gap in its lease. Each is asked for again on the next tick.
            LeaseMessage::Grant { asked, .. }
            | LeaseMessage::ClaimsRenewed { asked, .. }
            | LeaseMessage::GoOn { asked, .. }
                if !io.peers.clock.may_renew(asked) => {}
            LeaseMessage::Sublease(
                _,
                _,
                SubleaseMessage::Grant { .. } | SubleaseMessage::Prolong { .. },
            ) if io.peers.stranger_since(from).is_some() => {}
            LeaseMessage::Grant { group, asked, index, time } => {
                self.leases.granted(group, asked, index, time, io)
            }
            LeaseMessage::GoOn { shard, asked } => {
                self.leases.interim.going_on.agreed(from, shard, asked)
            }
            LeaseMessage::ClaimsRenewed { claims, asked } => {
                io.claims.renewed(&claims, asked, io.now)
            }
            LeaseMessage::Sublease(service, number, message) => {
                let epoch = SubleaseEpoch { node: from, incarnation, number };
                receive_sublease(service, epoch, message, &mut self.leases, &mut self.resolver, io);
            }
        }
    }
}
