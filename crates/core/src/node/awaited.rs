//! Groups whose roll calls wait for silent replicas (`consensus/rejoin.rs`): naming those replicas, and
//! the operator's order to go on without them.
//!
//! The order goes straight to every member, so it needs no quorum. It ends only the waits that it finds,
//! and changes no log, no map and no later roll call.

use std::collections::BTreeSet;

use torpor_model::{Name, Problem};

use super::Node;
use crate::io::Io;
use crate::map::{GroupId, NodeId};
use crate::wire::Message;

impl Io {
    pub fn names(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<Name> {
        let members = nodes.into_iter().filter_map(|node| self.config.map.member(node));
        members.map(|member| member.name.clone()).collect()
    }

    /// The members that replicas of these groups say that they wait for.
    pub fn awaited(&self, groups: &[GroupId]) -> Vec<Name> {
        let replicas = groups.iter().flat_map(|group| self.config.map.replicas(*group));
        let adverts = replicas.filter_map(|node| self.peers.advert(*node, self.now));
        let awaits = adverts.flat_map(|advert| &advert.awaits);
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
        problem.code.because(format_args!(
            "{}; the shard waits for {names} to show that no disk was put back in time",
            problem.detail
        ))
    }
}

impl Node {
    pub(super) fn awaits(&self) -> Vec<(GroupId, NodeId)> {
        let awaits = self.groups.iter().flat_map(|(id, group)| {
            group.replica.awaited(&self.io).into_iter().map(|node| (*id, node))
        });
        awaits.collect()
    }

    pub(super) fn trust_disks(&mut self, from: NodeId) {
        let groups = self.groups.iter_mut();
        let ended = groups.filter_map(|(id, it)| it.replica.overrule(&mut self.io).then_some(*id));
        let answer = Message::DisksTrusted(ended.collect());
        self.io.send(from, answer);
    }
}
