//! The root leader's view of who has no room for a copy of a group.
//!
//! Nobody knows beforehand what a copy will take. A move that fills a disk is given up, which frees that
//! disk again. So a node that moves keep filling is left alone for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::Instant;

use crate::io::Io;
use crate::map::{ClusterMap, Move, NodeId};

/// Something else may have filled a disk just then, but hardly this often.
const FILLS_MAX: u32 = 3;
const REST: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Crowding {
    /// As of the last tick.
    crowded: BTreeSet<NodeId>,
    /// How often each has run out of room during a copy, and when it last did.
    fills: BTreeMap<NodeId, (u32, Instant)>,
}

/// The nodes that a move takes room on: its learners, and for a split all.
pub(crate) fn copiers(planned: &Move, map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    let (is_split, holders) = (planned.heirs.len() > 1, map.replicas(planned.from));
    planned.nodes().filter(move |node| is_split || !holders.contains(node))
}

impl Crowding {
    pub fn tick(&mut self, io: &Io) {
        let map = &io.config.map;
        let members = map.members.iter().map(|member| member.id);
        let before =
            std::mem::replace(&mut self.crowded, members.filter(|it| io.is_crowded(*it)).collect());
        for &node in self.crowded.difference(&before) {
            if map.open_moves().any(|planned| copiers(planned, map).any(|it| it == node)) {
                let fills = self.fills.get(&node).map_or(0, |(fills, _)| *fills);
                self.fills.insert(node, (fills + 1, io.now));
            }
        }
    }

    /// Those that get no copy now.
    pub fn nodes(&self, now: Instant) -> BTreeSet<NodeId> {
        let resting =
            self.fills.iter().filter(|(_, (fills, at))| *fills >= FILLS_MAX && now - *at < REST);
        resting.map(|(node, _)| node).chain(&self.crowded).copied().collect()
    }
}
