//! Placement: what the root decides, and how every node comes to know the map.
//!
//! ```text
//! health ──► memberships ──► pools ──► moves ──publish──► gossip ──► each group's leader hands over
//! ```
//!
//! The root only plans. A group carries out its own move (`leader/handover.rs`), and each node then
//! reshapes what it stores (`node/reshape.rs`). Neither needs the root.

mod crowding;
mod gossip;
mod health;
mod moves;
mod muster;
mod pools;
mod spread;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use self::crowding::Crowding;
pub(crate) use self::crowding::copiers;
pub(crate) use self::gossip::Gossip;
use self::health::Health;
use self::muster::Muster;
use self::spread::Spread;
use crate::io::Io;
use crate::map::{ClusterMap, GroupId, MapVersion, NodeId, Shard};
use crate::planted::Planted;

/// The root leader's part. Like all of a leader's state, it lasts one term.
#[derive(Default)]
pub(crate) struct Planner {
    health: Health,
    crowding: Crowding,
    muster: Option<Muster>,
    /// The groups whose moves have waited for lost code. Often only their learners knew of it.
    have_waited: BTreeSet<GroupId>,
    /// What the last plan that changed nothing was made from.
    settled: Option<(MapVersion, Unfit)>,
}

/// The members that a plan must spare.
#[derive(Default, PartialEq, Eq)]
struct Unfit {
    silent: BTreeSet<NodeId>,
    /// Those of them that a drain waits for no longer.
    absent: BTreeSet<NodeId>,
    crowded: BTreeSet<NodeId>,
    /// And the groups whose moves may wait for lost code, which must hold up no others.
    waiting: BTreeSet<GroupId>,
    /// Those, and the ones that did. They get the replicas that they lack before they lose any.
    have_waited: BTreeSet<GroupId>,
}

impl Planner {
    pub fn tick(&mut self, io: &mut Io) {
        self.health.tick(io);
        self.crowding.tick(io);
        self.muster = Muster::tick(self.muster.take(), io);
    }

    /// The members that get no copy for a while, as moves keep filling their disks.
    pub fn resting(&self) -> &[NodeId] {
        &self.crowding.resting
    }

    /// The map of the next epoch, if there is anything to decide. It comes right after a tick.
    pub fn next(&mut self, io: &mut Io) -> Option<Arc<ClusterMap>> {
        if let Some(map) = io.gossip.catch_up() {
            return Some(map);
        }
        // To plan a move would open the era, which says that the muster is done.
        if self.muster.as_ref().is_some_and(|muster| !muster.is_over()) {
            return None;
        }
        let known = io.gossip.known().clone();
        let judged = self.health.judge(&known, io);
        let (silent, absent) = (self.health.silent(), self.health.absent());
        let moving = known.open_moves().map(|planned| planned.from);
        let waiting: BTreeSet<_> = moving.filter(|group| io.lost_code(*group).is_some()).collect();
        self.have_waited.extend(&waiting);
        self.have_waited.retain(|group| known.group(*group).is_some());
        let (crowded, have_waited) = (self.crowding.nodes(io), self.have_waited.clone());
        let unfit = Unfit { silent, absent, crowded, waiting, have_waited };
        let inputs = (io.gossip.version(), unfit);
        let left = self.health.done_leaving(&known, io);
        let is_quiet = judged.is_empty() && left.is_empty() && self.muster.is_none();
        if is_quiet && self.settled.as_ref() == Some(&inputs) {
            return None;
        }
        let mut next = ClusterMap::clone(&known);
        self.muster.iter().for_each(|muster| muster.record(&mut next));
        for (node, membership) in judged {
            next.seats.get_mut(&node).expect("it is a member").membership = membership;
        }
        next.remove(|node| left.contains(&node));
        plan(&mut next, &inputs.1, io.config.planted);
        if next == *known {
            self.settled = Some(inputs);
            return None;
        }
        next.epoch += 1;
        Some(Arc::new(next))
    }
}

fn plan(map: &mut ClusterMap, unfit: &Unfit, planted: Planted) {
    map.moves = map.open_moves().cloned().collect();
    if let Some(spread) = Spread::of(map, planted) {
        let pools = pools::regroup(map, &spread);
        moves::plan(map, &spread, &pools, unfit);
    }
}

/// How many replicas a group can have without the members that `are_unfit`.
pub(crate) fn replicas_possible(map: &ClusterMap, are_unfit: impl Fn(NodeId) -> bool) -> usize {
    Spread::without(map, Planted::default(), are_unfit).map_or(0, |spread| spread.replicas)
}

/// Makes at once the moves that the root of a new cluster would begin with.
pub(crate) fn settle(mut map: ClusterMap) -> ClusterMap {
    loop {
        plan(&mut map, &Unfit::default(), Planted::default());
        if map.moves.is_empty() {
            return map;
        }
        let moved = |shard: &Shard| match map.move_of(shard.group) {
            Some(it) => Shard { replicas: it.heirs[0].replicas.clone(), ..shard.clone() },
            None => shard.clone(),
        };
        let shards: Vec<_> = map.shards.iter().map(moved).collect();
        (map.root, map.shards) = (moved(&map.root), shards.into());
        map.moves.clear();
    }
}
