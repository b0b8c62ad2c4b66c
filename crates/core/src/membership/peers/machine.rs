//! What the rest of the cluster can do while this node's machine is paused.
//!
//! The nodes of a machine are paused together, so one's clock says nothing of another's. Whether that matters
//! is for the map to say. Silence cannot, as that is just what a machine meets after a pause.

use std::collections::BTreeSet;

use torpor_state::map::{ClusterMap, Member, NodeId, Shard};

/// The members on other machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Others {
    None,
    /// They are a quorum of no shard, so they acknowledge nothing. But they can report a call's failure.
    Minority,
    #[default]
    Quorum,
}

pub(super) fn are_on_one_machine(one: &Member, other: &Member) -> bool {
    (&one.zone, one.machine()) == (&other.zone, other.machine())
}

impl Others {
    /// The successors of planned moves count, as another node of this machine may carry those out.
    pub fn of(node: NodeId, map: &ClusterMap, absent: &BTreeSet<NodeId>) -> Others {
        let Some(own) = map.member(node) else { return Others::Quorum };
        let is_apart = |it: &Member| !are_on_one_machine(own, it) && !absent.contains(&it.id);
        let goes_on = |Shard { replicas, .. }: &Shard| {
            let apart = replicas.iter().filter(|it| map.member(**it).is_some_and(is_apart));
            apart.count() > replicas.len() / 2
        };
        let successors = map.open_moves().flat_map(|it| &it.successors);
        match map.shards.iter().chain(successors).any(goes_on) {
            true => Others::Quorum,
            false if map.members.iter().any(is_apart) => Others::Minority,
            false => Others::None,
        }
    }
}
