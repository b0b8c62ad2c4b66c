//! Grants and renewals of route leases, subleases and claims.

use torpor_model::Name;
use torpor_model::tenant::Ownership;
use torpor_state::map::{GroupId, NodeId};
use torpor_state::planted::Bug;

use crate::config::{LEASE, TICK};
use crate::node::Node;
use crate::shard::lease::{SubleaseEpoch, receive_sublease};
use crate::wire::{LeaderMessage, LeaseMessage, SubleaseMessage};

impl Node {
    /// The name's owners before `next_owner` are deleted.
    pub(super) fn end_calls_of(
        &mut self,
        tenant: &Name,
        next_owner: Ownership,
        is_first_hand: bool,
    ) {
        if !self.io.planted(Bug::DeletionSparesCalls) {
            // It would hide that bug, by refusing the next owner's calls before they can be ended.
            if !self.io.planted(Bug::DeletionByName) {
                self.leases.deletions.learn(tenant, next_owner, is_first_hand, &self.io);
            }
            self.cells.end_calls_of(tenant, next_owner, &mut self.io);
        }
    }

    /// Comes before this replica of `shard` renews a lease that lingers. Its holder learns of the deletions so
    /// far, and a later one waits for that lease.
    pub(super) fn let_linger(&mut self, holder: NodeId, shard: GroupId) {
        let io = &mut self.io;
        let deleted = self.leases.deletions.first_hand(io);
        if holder != io.config.node && !deleted.is_empty() {
            io.send(holder, LeaseMessage::Deleted(deleted));
        }
        self.leases.sublessor.let_linger(holder, shard, io);
    }

    /// Takes the renewals that the clock is now checked for, and forgets those that have run out.
    pub(in crate::node) fn retry_renewals(&mut self) {
        for (asked, from, message) in std::mem::take(&mut self.early_renewals) {
            if self.io.now - asked < LEASE && self.io.peers.incarnation(from).is_some() {
                // The beats of pool mates usually do, unless all of those are on this machine.
                if self.io.now - asked > TICK {
                    self.io.peers.clock.check(asked);
                }
                self.receive(from, message.into());
            }
        }
    }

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
                    self.let_linger(from, shard);
                    self.io.send(from, LeaseMessage::GoOn { shard, asked });
                }
            }
            LeaseMessage::AskExtension { shard, asked } => {
                if self.leases.lacks_renewals(shard, io)
                    && !io.gossip.known().is_sealed(shard)
                    && self
                        .groups
                        .get_mut(&shard)
                        .is_some_and(|it| it.replica.extend_leases(io.now))
                {
                    io.send(from, LeaseMessage::Extension { shard, asked });
                }
            }
            LeaseMessage::Deleted(tenants) => {
                for (tenant, next_owner) in tenants {
                    self.end_calls_of(&tenant, next_owner, false);
                }
            }
            LeaseMessage::AskLetGo { successor } => {
                if self.leases.has_let_go(successor, io) {
                    io.send_to_leader(from, successor, LeaderMessage::LetGo);
                }
            }
            // The rest of its quorum checks the clock.
            LeaseMessage::Extension { shard, asked }
                if from == io.config.node && io.config.map.quorum(shard) > 1 =>
            {
                self.leases.interim.extending.agreed(from, shard, asked)
            }
            // A renewal must not hide a gap in its lease. Each is asked for again on the next tick, but those
            // from within a shared machine would always come before a second clock's echo.
            LeaseMessage::Grant { asked, .. }
            | LeaseMessage::ClaimsRenewed { asked, .. }
            | LeaseMessage::GoOn { asked, .. }
            | LeaseMessage::Extension { asked, .. }
                if !io.peers.clock.may_renew(asked) =>
            {
                if io.peers.shares_machine() && io.peers.shares_clock(from) {
                    self.early_renewals.push((asked, from, message));
                }
            }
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
            LeaseMessage::Extension { shard, asked } => {
                self.leases.interim.extending.agreed(from, shard, asked)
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
