//! Groups whose roll calls wait for silent replicas (`raft/rejoin.rs`): naming those replicas, and
//! the operator's order to go on without them.
//!
//! The order goes straight to every member, so it needs no quorum. It ends only the waits that it finds,
//! and changes no log, no map and no later roll call.
//!
//! The operator vouches for the disks that members run on now. A disk can be put back only between two
//! incarnations, and a message reaches only the incarnation that it was sent to. So the order names the
//! incarnations that it is for, and however late it comes, it covers no other. One that names none is for
//! those of the next 3 s.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::api::{DisksTrusted, TrustDisksBody};
use torpor_model::{Code, Instant, Name, Problem};
use torpor_state::Incarnation;
use torpor_state::map::{GroupId, Member, NodeId};

use super::Node;
use crate::control::ControlReply;
use crate::event::{Effect, RequestId};
use crate::io::Io;
use crate::wire::RecoveryMessage;

/// The order is repeated for this long, which lets a member that has just started begin its wait.
const ORDER_LASTS: Duration = Duration::from_secs(3);
const RESEND_TICKS: u32 = 3;

/// An order that this node is passing on.
pub(super) struct Overruling {
    id: RequestId,
    order: TrustDisksBody,
    /// By the clock, because ticks stop while a node is frozen.
    until: Instant,
    ticks: u32,
    /// Each member that has answered, with the groups in which it stopped waiting.
    answers: BTreeMap<NodeId, BTreeSet<GroupId>>,
}

impl Overruling {
    fn covers(&self, member: &Member, io: &Io) -> bool {
        let present = io.peers.incarnation(member.id).map(Incarnation::name);
        self.order
            .boots
            .as_ref()
            .is_none_or(|incarnations| incarnations.get(&member.name) == present.as_ref())
    }
}

impl Io {
    pub fn names(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<Name> {
        let members = nodes.into_iter().filter_map(|node| self.config.map.member(node));
        members.map(|member| member.name.clone()).collect()
    }

    /// The members that replicas of these groups say that they wait for.
    pub fn awaited(&self, groups: &[GroupId]) -> Vec<Name> {
        let replicas = groups.iter().flat_map(|group| self.config.map.replicas(*group));
        let peer_statuses = replicas.filter_map(|node| self.peers.peer_status(*node, self.now));
        let awaits = peer_statuses.flat_map(|peer_status| &peer_status.awaits);
        let nodes = awaits.filter(|(group, _)| groups.contains(group)).map(|(_, node)| *node);
        self.names(nodes.collect::<BTreeSet<_>>())
    }

    /// Adds them to a refusal, if there are any.
    pub fn name_awaited(&self, problem: Problem, groups: &[GroupId]) -> Problem {
        let awaited = self.awaited(groups);
        if awaited.is_empty() {
            return problem;
        }
        let names = awaited.iter().map(Name::as_str).collect::<Vec<_>>().join(", ");
        let detail = format!(
            "{}; the shard waits for {names} to show that no disk was put back in time",
            problem.detail
        );
        problem.reworded(detail)
    }
}

impl Node {
    pub(super) fn awaits(&self) -> Vec<(GroupId, NodeId)> {
        let awaits = self.groups.iter().flat_map(|(id, group)| {
            group.replica.awaited(&self.io).into_iter().map(|node| (*id, node))
        });
        awaits.collect()
    }

    pub(super) fn start_overruling(&mut self, id: RequestId, order: TrustDisksBody) {
        if self.overruling.is_some() {
            let reply = Err(Code::Overloaded.because("this node is passing that order on already"));
            return self.io.effects.push(Effect::ControlReply { id, reply });
        }
        let until = self.io.now + ORDER_LASTS;
        self.overruling = Some(Overruling { id, order, until, ticks: 0, answers: BTreeMap::new() });
    }

    pub(super) fn tick_overruling(&mut self) {
        let (Some(overruling), io) = (&mut self.overruling, &mut self.io) else { return };
        let map = io.config.map.clone();
        if io.now < overruling.until {
            if overruling.ticks.is_multiple_of(RESEND_TICKS) {
                for member in &map.members {
                    if overruling.covers(member, io) {
                        io.send(member.id, RecoveryMessage::TrustDisks);
                    }
                }
            }
            overruling.ticks += 1;
            return;
        }
        let mut report = DisksTrusted { trusted: BTreeMap::new(), silent: Vec::new() };
        for member in &map.members {
            match overruling.answers.get(&member.id) {
                None => report.silent.push(member.name.clone()),
                Some(groups) if groups.is_empty() => {}
                Some(groups) => {
                    let number = |it: &GroupId| if it.is_root() { 0 } else { it.number() };
                    let groups = groups.iter().map(number).collect();
                    report.trusted.insert(member.name.clone(), groups);
                }
            }
        }
        let (id, reply) = (overruling.id, Ok(ControlReply::DisksTrusted(report)));
        io.effects.push(Effect::ControlReply { id, reply });
        self.overruling = None;
    }

    pub(super) fn trust_disks(&mut self, from: NodeId) {
        let groups = self.groups.iter_mut();
        let ended = groups.filter_map(|(id, it)| it.replica.overrule(&mut self.io).then_some(*id));
        let answer = RecoveryMessage::DisksTrusted(ended.collect());
        self.io.send(from, answer);
    }

    pub(super) fn hear_trusted(&mut self, from: NodeId, groups: Vec<GroupId>) {
        if let Some(overruling) = &mut self.overruling {
            overruling.answers.entry(from).or_default().extend(groups);
        }
    }
}
