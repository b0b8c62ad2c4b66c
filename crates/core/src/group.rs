//! One group on this node: its replica, and its leader's work while that replica leads.

use std::collections::BTreeMap;

use torpor_model::Instant;

use crate::call::Resolver;
use crate::consensus::{Progress, Replica};
use crate::io::Io;
use crate::leader::Leader;
use crate::lease::RouteLeases;
use crate::map::{GroupId, NodeId};
use crate::note::Note;
use crate::state::Applied;
use crate::wire::GroupMessage;

pub(crate) struct Group {
    id: GroupId,
    pub replica: Replica,
    /// The term that the replica leads, and when it won.
    elected: Option<(u64, Instant)>,
    pub leader: Option<Leader>,
}

impl Group {
    pub fn new(id: GroupId, replica: Replica) -> Group {
        Group { id, replica, elected: None, leader: None }
    }

    /// Runs after anything that can change the replica's role.
    fn follow_role(&mut self, io: &mut Io) {
        let term = self.replica.leads().then(|| self.replica.term());
        if self.elected.take_if(|(elected, _)| Some(*elected) != term).is_some() {
            self.leader = None;
            io.note(Note::Deposed, self.id);
        }
        if let (Some(term), None) = (term, self.elected) {
            self.elected = Some((term, io.now));
            io.note(Note::Elected, self.id);
        }
    }

    pub fn receive(&mut self, from: NodeId, message: GroupMessage, io: &mut Io) {
        match (message, &mut self.leader) {
            (GroupMessage::Lead(message), Some(leader)) => leader.receive(from, message, io),
            (message, leader) => {
                if let (GroupMessage::RollCall { silent: true }, Some(leader)) = (&message, leader)
                {
                    leader.vouch_for(from, io);
                }
                self.replica.receive(from, message, io);
                self.follow_role(io);
            }
        }
    }

    /// Drops what the peer's last boot had promised.
    pub fn forget(&mut self, restarted: NodeId) {
        self.replica.forget(restarted);
        self.leader.iter_mut().for_each(|leader| leader.forget(restarted));
    }

    pub fn tick(&mut self, disk_stalled: bool, leases: &mut RouteLeases, io: &mut Io) {
        self.replica.tick(disk_stalled, io);
        self.follow_role(io);
        self.leader.iter_mut().for_each(|leader| leader.tick(io));
        leases.tick(self.id, self.replica.leader().filter(|_| self.replica.votes()), io);
    }

    pub fn poll(&mut self, has_code: bool, io: &mut Io) {
        if let Some(leader) = &mut self.leader {
            leader.flush(&mut self.replica, io);
        }
        let confirmed = self.replica.poll(has_code, io);
        if let (Some(round), Some(leader)) = (confirmed, &mut self.leader) {
            leader.confirmed(round, io);
        }
    }

    /// Takes what a write applied: first into the route cache, and only then into leases.
    pub fn written(
        &mut self,
        results: &mut BTreeMap<GroupId, Vec<Applied>>,
        resolver: &mut Resolver,
        leases: &mut RouteLeases,
        io: &mut Io,
    ) {
        let before = self.replica.applied();
        let Progress { installed, applied } = self.replica.written(results, io);
        self.follow_role(io);
        if installed {
            resolver.state_replaced(self.id, io);
            leases.sublessor.state_replaced(self.id, before);
        }
        let mut routes_changed = installed;
        for (position, applied) in applied {
            if let Some((service, record)) = &applied.route {
                resolver.route_changed(service, record, leases, io);
                leases.sublessor.route_changed(self.id, position.index, service, record, io);
                routes_changed = true;
            }
            match (&mut self.leader, self.elected) {
                (Some(leader), _) => leader.applied(position, applied, io),
                (None, Some((term, at))) if term == position.term => {
                    self.leader = Some(Leader::establish(self.id, position, applied.clock, at, io));
                }
                (None, _) => {}
            }
        }
        leases.applied(self.id, self.replica.applied(), io);
        if let Some(leader) = self.replica.leader().filter(|_| routes_changed) {
            leases.confirm(self.id, leader, io);
        }
    }
}
