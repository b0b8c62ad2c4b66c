//! How a node follows a new map: it ends the groups that it no longer has, and starts their successors.
//!
//! The store changes its groups and its cached map in one commit, and only then does the new map come
//! into force. So the groups in memory, those on disk and the map always agree.
//!
//! A successor inherits its parent's trust. That is right because a replica becomes whole or ready only
//! by applying all that was committed before its incarnation, and no replica ever applies a release. The
//! only replica of a group cannot know what was committed, and so does not become whole that way.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use torpor_model::api::Membership;
use torpor_model::{Code, Instant, ServiceId};
use torpor_state::ShardResponse;
use torpor_state::disk::{Handover, RecoveredGroup, Split, Successor, Write};
use torpor_state::map::{ClusterMap, GroupId, Hash, Move, Shard};
use torpor_state::planted::Bug;

use super::Node;
use crate::event::Effect;
use crate::io::Io;
use crate::raft::Replica;
use crate::shard::group::Group;
use crate::telemetry::note::Note;

/// A map that changes neither this node's groups nor who is a member is stored at most this often.
const STORE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Reshape {
    /// What the write in flight does, if it changes the groups.
    writing: Option<(Arc<ClusterMap>, Vec<Handover>)>,
    /// Set while the store's map is older than the one in force.
    store_at: Option<Instant>,
    storing: Option<Arc<ClusterMap>>,
    /// The last map that this incarnation has written.
    pub stored: Option<Arc<ClusterMap>>,
    /// The splits that the store was last told of, and the successors whose rows it has copied.
    splits: Vec<Split>,
    pub copied: BTreeSet<GroupId>,
}

impl Reshape {
    /// Whether a read of the service's rows may have come too late to find them.
    pub fn is_ending(&self, service: &ServiceId, io: &Io) -> bool {
        let group = || io.config.map.shard_of(Hash::of_service(service));
        self.writing.iter().flat_map(|(_, all)| all).any(|handover| handover.parent == group())
    }
}

impl Node {
    /// The newest known map, unless it is in force or on its way.
    fn next_map(&self) -> Option<(Arc<ClusterMap>, BTreeSet<GroupId>)> {
        let known = self.io.gossip.known();
        (self.reshape.writing.is_none() && !Arc::ptr_eq(known, &self.io.config.map))
            .then(|| (known.clone(), known.followed_by(self.io.config.node).collect()))
    }

    /// Returns whether that gave a replica more to do.
    pub(super) fn follow_map(&mut self) -> bool {
        self.map_check.found = self.map_check.found || self.knows_its_groups();
        let Some((map, followed)) = self.next_map() else { return false };
        let mut roused = false;
        for (id, group) in self.groups.iter_mut().filter(|(id, _)| !followed.contains(id)) {
            let origins = followed.iter().filter_map(|successor| map.group(*successor)?.origin);
            let base = origins.filter(|it| it.parent == *id).map(|it| it.base).next();
            roused |= group.close(base, &mut self.io);
        }
        // A group that was closed is ended even if a later move wants it here again.
        if self.groups.keys().eq(&followed) && !self.groups.values().any(Group::is_closed) {
            let is_urgent = !map.roster().eq(self.io.config.map.roster());
            let due = if is_urgent { self.io.now } else { self.io.now + STORE_EVERY };
            self.reshape.store_at = Some(self.reshape.store_at.map_or(due, |at| at.min(due)));
            self.adopt(map);
        }
        roused
    }

    /// A member that the root does not count on yet makes itself heard.
    pub(super) fn tick_map(&mut self) {
        self.check_map();
        let io = &mut self.io;
        io.gossip.tick();
        let seat = io.config.map.seats.get(&io.config.node);
        if seat.is_some_and(|it| matches!(it.membership, Membership::Joining | Membership::Dead)) {
            io.want(io.config.map.root.group);
        }
        let has_calls = self.cells.len() + self.keyed.len() + io.bodies.len() > 0;
        self.leases.linger(has_calls, io);
        self.leases.tick_interim(io);
    }

    /// Whether this node's log of `successor` has had no entry yet. Only a replica that can have forgotten
    /// nothing says so. Until the handover is on its disk, that is its replica of the parent.
    pub(super) fn has_yet_to_begin(&self, successor: GroupId) -> bool {
        let known = self.io.gossip.known();
        let Some(origin) = known.group(successor).and_then(|it| it.origin) else { return false };
        let sound = |id| {
            let replica = self.groups.get(&id).map(|group| &group.replica);
            replica.filter(|it| it.is_ready() && !it.is_self_cleared())
        };
        let base = if self.io.planted(Bug::NeverBegun) { u64::MAX } else { origin.base.index };
        !known.is_sealed(successor)
            && (sound(origin.parent).is_some()
                || sound(successor).is_some_and(|it| it.last().index <= base))
    }

    /// The part of the next write that stores the map, and does to the groups what that takes.
    pub(super) fn write_of_map(&mut self) -> Write {
        let mut write = Write::default();
        let closed = || self.groups.iter().filter(|(_, group)| group.is_closed());
        if let Some((map, followed)) = self.next_map()
            && closed().all(|(_, group)| group.replica.is_idle())
        {
            write.handovers = closed().map(|(id, _)| self.handover(*id, &map, &followed)).collect();
            write.map = Some(map.clone());
            (self.reshape.writing, self.reshape.store_at) =
                (Some((map, write.handovers.clone())), None);
        } else if self.reshape.store_at.take_if(|at| self.io.now >= *at).is_some()
            || self.map_check.is_unstored()
            || self.io.gossip.canvass.is_unstored()
            || self.io.leaps.is_unstored()
        {
            write.map = Some(self.io.config.map.clone());
            self.map_check.store_with(&mut write);
            self.io.gossip.canvass.store_with(&mut write);
            self.io.leaps.store_with(&mut write);
        } else {
            let splits = self.planned_splits();
            let mut successors = splits.iter().flat_map(|split| &split.parts);
            if successors.any(|(successor, _)| !self.reshape.copied.contains(successor))
                || splits != self.reshape.splits
            {
                (write.splits, self.reshape.splits) = (Some(splits.clone()), splits);
            }
        }
        self.reshape.storing = write.map.clone();
        write
    }

    fn planned_splits(&self) -> Vec<Split> {
        let (map, node) = (&self.io.config.map, self.io.config.node);
        let split = |planned: &Move| {
            let parts =
                planned.parts(map).filter(|(successor, _)| successor.replicas.contains(&node));
            Split {
                parent: planned.from,
                parts: parts.map(|(successor, part)| (successor.group, part)).collect(),
            }
        };
        let splits = map
            .moves
            .iter()
            .filter(|it| it.successors.len() > 1 && self.groups.contains_key(&it.from));
        let open = splits.filter(|it| map.move_of(it.from).is_some());
        let has_room = !self.io.disk.stops_copy(u64::MAX);
        open.map(split).filter(|split| has_room && !split.parts.is_empty()).collect()
    }

    fn handover(
        &self,
        parent: GroupId,
        map: &ClusterMap,
        followed: &BTreeSet<GroupId>,
    ) -> Handover {
        let (range, replica) = (self.io.config.map.range(parent), &self.groups[&parent].replica);
        let descends = |successor: &&Shard| {
            successor.group != parent
                && successor.group.is_root() == parent.is_root()
                && range.contains(&successor.start)
                && successor.replicas.contains(&self.io.config.node)
        };
        let successor = |successor: &Shard| Successor {
            group: successor.group,
            base: successor
                .origin
                .filter(|origin| origin.parent == parent && replica.has_rows_at(origin.base))
                .map(|origin| origin.base),
            part: Some(map.range(successor.group)).filter(|part| *part != range),
        };
        let successors = followed.iter().filter_map(|group| map.group(*group)).filter(descends);
        Handover { parent, successors: successors.map(successor).collect() }
    }

    /// Brings the map of a finished write into force, if it changed the groups.
    pub(super) fn map_written(&mut self) {
        // A write of splits alone has no map.
        self.reshape.stored = self.reshape.storing.take().or(self.reshape.stored.take());
        let Some((map, handovers)) = self.reshape.writing.take() else { return };
        let earlier = self.io.config.map.clone();
        self.adopt(map.clone());
        for Handover { parent, successors } in handovers {
            let ended = self.groups.remove(&parent).expect("it was closed");
            ended.replica.release_snapshots(&mut self.io);
            if parent.is_root() {
                self.map_check.root_ended(ended.replica.is_self_cleared());
            }
            // Its node has owed none of this code so far.
            if ended.replica.is_learner() && !successors.is_empty() {
                self.repair.audit.doubt();
            }
            for Successor { group, base, part } in successors {
                let note = match (base, part) {
                    (None, _) => Note::HeirBehind,
                    (Some(_), None) => Note::GroupMoved,
                    (Some(_), Some(_)) => Note::ShardSplit,
                };
                self.io.note(note, group);
                let mut replica = ended.replica.successor(group, base, &mut self.io);
                // A recovery passes over replicas that may know nothing of it.
                let is_planned = base.is_some() && earlier.recovery_epoch() == map.recovery_epoch();
                replica.parent_voters = is_planned.then(|| earlier.replicas(parent).to_vec());
                self.start_group(group, replica);
                if base.is_some() {
                    self.leases.inherit(parent, group);
                }
            }
            self.leases.end(parent, earlier.range(parent), self.io.now);
        }
        for group in map.followed_by(self.io.config.node) {
            if !self.groups.contains_key(&group) {
                self.start_group(group, Replica::new(group, RecoveredGroup::default(), &self.io));
            }
        }
        self.resolver.groups_replaced(&mut self.io);
    }

    pub(super) fn start_group(&mut self, id: GroupId, replica: Replica) {
        if !id.is_root() && !replica.is_learner() {
            self.leases.add(id, replica.applied());
        }
        self.groups.insert(id, Group::new(id, replica, self.io.now));
    }

    fn adopt(&mut self, map: Arc<ClusterMap>) {
        let earlier = std::mem::replace(&mut self.io.config.map, map.clone());
        self.io.effects.push(Effect::Map(map.clone()));
        self.io.peers.follow(&map).into_iter().for_each(|removed| self.part_with(removed));
        self.judge_if_alone();
        self.follow_recovery_epoch(&earlier);
        self.io.rpcs.redirect(&earlier, &map);
        while let Some((rpc, caller)) = self.io.rpcs.take_stranded(&map) {
            let problem = Code::ShardUnavailable.because("a shard was split during the request");
            self.answered(caller, rpc, ShardResponse::Rejected(problem), self.io.now);
        }
        self.io.resend_rpcs();
    }
}
