//! Making a component's code durable, before the log records it and a generation may name it.
//!
//! A quorum must sync the code. The other replicas are given a moment too, so that the first call
//! finds its code on whichever replica it lands. One that misses it fetches it later.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::activation::ComponentFacts;
use torpor_model::files::Role;
use torpor_model::{Code, Digest, Instant, Problem, ServiceId};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::planted::Bug;
use torpor_state::{CodeCommand, Command, Incarnation};

use super::ControlRequest;
use crate::config::{CONTROL_TIMEOUT, max_elapsed};
use crate::event::{Effect, RequestId};
use crate::io::Io;
use crate::wire::{Guard, Op};

const STRAGGLER_WAIT: Duration = Duration::from_secs(2);

pub(super) struct Upload {
    service: ServiceId,
    component: Digest,
    facts: ComponentFacts,
    role: Role,
    group: GroupId,
    began: Instant,
    /// Each replica with the incarnation that it had when its push began.
    pushing: BTreeMap<NodeId, Incarnation>,
    synced: Vec<(NodeId, Incarnation)>,
    quorum_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Push {
    Waiting,
    Durable,
    Failed,
}

impl Upload {
    pub fn start(
        id: RequestId,
        service: ServiceId,
        component: Digest,
        (facts, role): (ComponentFacts, Role),
        io: &mut Io,
    ) -> Upload {
        let group = io.shard_of(&service);
        io.want(group);
        let present = |&node: &NodeId| {
            io.peers
                .incarnation(node)
                .filter(|_| io.peers.is_present(node, io.now))
                .map(|incarnation| (node, incarnation))
        };
        let mut pushing: BTreeMap<_, _> =
            io.config.map.replicas(group).iter().filter_map(present).collect();
        if pushing.len() < io.config.map.quorum(group) {
            pushing.clear();
        }
        io.effects.extend(pushing.keys().map(|&to| Effect::PushCode { upload: id, to }));
        Upload {
            service,
            component,
            facts,
            role,
            group,
            began: io.now,
            pushing,
            synced: Vec::new(),
            quorum_at: None,
        }
    }

    pub fn pushed(&mut self, to: NodeId, synced: bool) {
        self.synced.extend(self.pushing.remove_entry(&to).filter(|_| synced));
    }

    pub fn has_quorum(&self, io: &Io) -> bool {
        self.synced.len() >= io.config.map.quorum(self.group)
    }

    pub fn advance(&mut self, io: &mut Io) -> Push {
        io.want(self.group);
        if io.planted(Bug::CodeWithoutQuorum) && !self.synced.is_empty() {
            return Push::Durable;
        }
        self.pushing.retain(|node, _| io.peers.is_present(*node, io.now));
        if self.synced.len() + self.pushing.len() < io.config.map.quorum(self.group) {
            return Push::Failed;
        }
        if !self.has_quorum(io) {
            return Push::Waiting;
        }
        // A replica with another engine has to compile, and would stand aside until it is done.
        let compiles = |node: &NodeId| {
            io.has_other_engine(*node) && io.peers.offer(*node, self.group, io.now).is_some()
        };
        let patient = io.now - *self.quorum_at.get_or_insert(io.now) < STRAGGLER_WAIT
            || self.pushing.keys().any(compiles);
        let coming = self.pushing.keys().any(|node| io.peers.is_responsive(*node, io.now));
        if patient && coming { Push::Waiting } else { Push::Durable }
    }

    /// The RPC must expire after `CONTROL_TIMEOUT`, and its leader takes what is left of that off `age`.
    pub fn record(self, now: Instant) -> (ControlRequest, (GroupId, Op)) {
        let Upload { service, component, facts, role, group, began, synced, .. } = self;
        let age = max_elapsed(now - began + CONTROL_TIMEOUT);
        let request = ControlRequest::Upload {
            service: service.clone(),
            component,
            facts,
            role: role.clone(),
        };
        let command = Command::Code(CodeCommand::Record { service, component, facts, age, role });
        (request, (group, Op::Command(command, Guard::Synced(synced))))
    }

    pub fn failure(&self, io: &Io) -> Problem {
        let map = &io.config.map;
        let (quorum, replicas) = (map.quorum(self.group), map.replicas(self.group).len());
        Code::ShardUnavailable.because(format_args!(
            "{quorum} of the {replicas} replicas of {} must store the code, and too many are \
             unreachable or out of disk space",
            self.group
        ))
    }
}
