//! Code that a shard's state names has been synced by most of its replicas, and stays there.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_core::config::LEASE;
use torpor_model::{Digest, Instant};
use torpor_state::code_named_by;
use torpor_state::disk::Chunk;
use torpor_state::map::{GroupId, Hash, NodeId, Shard};

use crate::world::World;

/// How long an upload that nothing names lasts where disks are full, less what clocks may gain.
const KEPT_ON_FULL_DISKS: Duration = Duration::from_millis(14_500);

impl World {
    /// The code that a group names, according to the running replica that is furthest ahead.
    pub fn recorded_code(&mut self, group: GroupId) -> BTreeSet<Digest> {
        let replicas = self.map.replicas(group).to_vec();
        let states =
            self.handed_over(group).or_else(|| Some(vec![self.furthest(group, replicas)?]));
        let rows = states.iter().flatten().flat_map(|state| &state.rows);
        rows.filter_map(|row| code_named_by(&row.key)).collect()
    }

    /// A disk turns a group's rows into its successors' a moment before any node brings that map into force.
    fn handed_over(&mut self, group: GroupId) -> Option<Vec<Chunk>> {
        let successors = self.map.move_of(group)?.successors.clone();
        let state_of_successor = |mut successor: Shard| {
            let has_parent = |it: Chunk| it.position.index > 0;
            successor.replicas.retain(|node| !self.state_of(*node, group).is_some_and(has_parent));
            self.furthest(successor.group, successor.replicas)
                .filter(|state| state.position.index > 0)
        };
        successors.into_iter().map(state_of_successor).collect()
    }

    fn furthest(&mut self, group: GroupId, nodes: Vec<NodeId>) -> Option<Chunk> {
        let states = nodes.into_iter().filter_map(|node| self.state_of(node, group));
        states.max_by_key(|state| state.position.index)
    }

    /// Whether an upload that was acknowledged may have been collected since.
    pub fn was_collected(&mut self, component: Digest, shard: GroupId) -> bool {
        self.may_have_collected(component, shard) && !self.recorded_code(shard).contains(&component)
    }

    pub fn may_have_collected(&self, component: Digest, shard: GroupId) -> bool {
        let uploads =
            self.observer.uploaded_at.range((component, Hash(0))..=(component, Hash(u64::MAX)));
        let in_shard = uploads.filter(|((_, hash), _)| self.map.shard_of(*hash) == shard);
        let is_erased = in_shard.clone().all(|((_, hash), _)| self.observer.erased.contains(hash));
        let latest = in_shard.map(|(_, at)| *at).max().expect("it was uploaded to that shard");
        let mut periods = self.setup.bounds.iter().map(|it| it.collection.retention.unused);
        is_erased
            || self.no_quorum_had_room(shard, latest + KEPT_ON_FULL_DISKS)
            || periods.any(|unused| self.now - latest >= unused)
    }

    /// Whether that held at any one moment from `since` on. The news of room takes up to a lease.
    fn no_quorum_had_room(&self, shard: GroupId, since: Instant) -> bool {
        let (fills, replicas) = (&self.observer.fills, self.map.replicas(shard));
        let seemed_full = |node: NodeId, at: Instant| {
            fills
                .iter()
                .any(|(it, span)| *it == node && (span.start..=span.end + LEASE).contains(&at))
        };
        // The count of full disks rises only where a fill starts.
        let mut moments = fills.iter().map(|(_, span)| span.start.max(since));
        moments.any(|at| {
            let full = replicas.iter().filter(|node| seemed_full(**node, at));
            at <= self.now && 2 * full.count() >= replicas.len()
        })
    }

    /// A successor starts with each acknowledged component on most of its replicas.
    pub fn observe_successors(&mut self) {
        for successor in self.observer.lineage.add(&self.map) {
            for (hash, component) in self.observer.uploads.clone() {
                if self.map.shard_of(hash) == successor && !self.was_collected(component, successor)
                {
                    self.expect_copies(component, successor);
                }
            }
        }
    }

    /// The node is ready, and no upload is under way.
    pub fn observe_readiness(&mut self, node: NodeId) {
        for group in self.map.clone().groups_of(node) {
            let lacking =
                &self.recorded_code(group) - &self.machines[node].disk.contents().code.present;
            if !lacking.is_empty() {
                self.fail("ReadyWithoutCode", format_args!("n{} lacks {lacking:?}", node.0));
            }
        }
    }

    pub fn observe_collection(&mut self, node: NodeId, component: Digest) {
        if !self.observer.stored.entry(component).or_default().remove(&node) {
            return;
        }
        for group in self.map.clone().groups_of(node) {
            let recorded = self.recorded_code(group);
            if recorded.contains(&component) {
                self.expect_copies(component, group);
            }
            self.expect_parts(&recorded, group);
        }
    }

    /// A shard that has a listing has all its parts, unless a recovery has given some up.
    pub(super) fn expect_parts(&mut self, recorded: &BTreeSet<Digest>, shard: GroupId) {
        let mut parts = recorded.iter().flat_map(|it| self.components.sites.parts_of(*it));
        let lost = parts.find(|it| self.observer.sealed.is_empty() && !recorded.contains(it));
        drop(parts);
        if let Some(part) = lost {
            self.fail("LostFiles", format_args!("{shard} lists {part:?}, and lacks it"));
        }
    }

    pub(super) fn has_copies(&self, component: Digest, replicas: &[NodeId]) -> bool {
        let has = |node: &&NodeId| {
            self.observer.stored.get(&component).is_some_and(|it| it.contains(node))
        };
        replicas.iter().filter(has).count() * 2 > replicas.len()
    }

    pub(super) fn expect_copies(&mut self, component: Digest, shard: GroupId) {
        if !self.has_copies(component, self.map.replicas(shard)) {
            self.fail("CodeNotDurable", format_args!("too few of {shard} have {component:?}"));
        }
    }
}
