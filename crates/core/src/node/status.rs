//! What a node says of itself: to its peers, to the operator, and in its metrics.

use std::time::Duration;

use torpor_model::Instant;
use torpor_model::api::{ClusterStatus, NodeStatus, ReplicaStatus};
use torpor_state::map::GroupId;

use super::Node;
use super::leaving::Leaving;
use crate::code::backlog::others_are_ready;
use crate::shard::group::Group;
use crate::wire::PeerStatus;

impl Node {
    /// Learners promise nothing, so they have no part in whether a node is ready.
    pub(super) fn replicas(&self) -> impl Iterator<Item = (&GroupId, &Group)> {
        self.groups.iter().filter(|(_, group)| !group.replica.is_learner())
    }

    /// Whether it should get calls, and the next node or disk may go.
    pub(super) fn is_ready(&self, now: Instant) -> bool {
        self.serves_its_groups(now) && self.repair.has_uploads()
    }

    pub(super) fn serves_its_groups(&self, now: Instant) -> bool {
        let serves = |id: GroupId| id.is_root() || self.leases.current(id, now).is_some();
        self.cells.all_hosts_up()
            && self.map_check.found
            && self.is_in_cluster(now)
            && !self.cells.stands_aside
            && self.replicas().all(|(id, group)| group.replica.is_ready() && serves(*id))
            && !self.has_log_behind()
    }

    fn has_log_behind(&self) -> bool {
        self.replicas().any(|(_, group)| group.replica.is_behind(&self.io))
    }

    /// Whether to leave new calls to other replicas. While a log is behind, the leaders' answers to this
    /// node wait behind the entries that it has missed, though it may have all its leases.
    pub(super) fn should_stand_aside(&self) -> bool {
        self.io.stopping.has_begun()
            || self.recovery.is_shut_out
            || self.repair.stands_aside(&self.io)
            || self.is_outpaced()
            || (self.has_log_behind() && others_are_ready(&self.io))
    }

    /// Whether entries that name code may be on their way.
    pub(super) fn is_catching_up(&self) -> bool {
        let is_level = |group: &Group| group.replica.votes() && group.replica.is_level(&self.io);
        self.replicas().any(|(id, group)| !id.is_root() && !is_level(group))
    }

    pub(super) fn peer_status(&self) -> PeerStatus {
        let now = self.io.now;
        let leads = |(id, group): (&GroupId, &Group)| Some((*id, group.leader.as_ref()?.term));
        let serves = |id: &GroupId| self.cells.can_run() && self.leases.current(*id, now).is_some();
        let shards = self.groups.keys().filter(|id| !id.is_root()).count();
        let lacks_room = self.repair.lacks_room()
            || self.groups.values().any(|group| group.replica.learns_without_room());
        PeerStatus {
            leads: self.groups.iter().filter_map(leads).collect(),
            serves: self.groups.keys().copied().filter(serves).collect(),
            ready: self.is_ready(now),
            map: self.io.gossip.version(),
            carried_out: self.io.stopping.leaving.and_then(Leaving::carried_out),
            heard: self.io.peers.heard_inactive(now),
            stopping: self.io.stopping.has_begun(),
            engine: Some(self.io.config.engine),
            lacks_code: self.repair.is_behind(&self.io),
            lost_code: self.repair.lost_code(),
            resting: self
                .groups
                .values()
                .flat_map(|it| &it.leader)
                .flat_map(|it| it.resting())
                .copied()
                .collect(),
            awaits: self.awaits(),
            program: self.io.upgrade.status.clone(),
            delay: self.health.announced,
            call_delay: self.call_delay(now),
            late: self.health.links.report.clone(),
            sick: self.health.sickness(),
            unreached: self.io.peers.unreached(self.io.now),
            room: Some(
                self.io.disk.room(shards).refusing_copy(lacks_room).hanging(self.writes.hangs()),
            ),
        }
    }

    pub fn status(&self, now: Instant) -> NodeStatus {
        self.status_at(self.clock(now))
    }

    pub(super) fn status_at(&self, now: Instant) -> NodeStatus {
        let replica = |(id, group): (&GroupId, &Group)| ReplicaStatus {
            group: id.number(),
            leads: group.leader.is_some(),
            votes: group.replica.votes(),
            holds_route_lease: self.leases.current(*id, now).is_some(),
            waits_for: self.io.names(group.replica.awaited(&self.io)),
            term: group.replica.term(),
            applied: group.replica.applied(),
        };
        NodeStatus {
            name: self.name.clone(),
            ready: self.is_ready(now),
            sick: self.health.sickness(),
            delay_ms: self.health.delay.as_millis() as u64,
            call_delay_ms: self.call_delay(now).as_millis() as u64,
            peers_call_delay_ms: self
                .quorums_delay(|it| it.call_delay)
                .map(|it| it.as_millis() as u64),
            cells: self.cells.counts(),
            queued_calls: self.cells.queued() as u64,
            wanted_components: self.repair.wanted_count.max(self.repair.audit.owed_count()),
            engine: format!("{:016x}", self.io.config.engine),
            stopping: self.io.stopping.has_begun(),
            shut_out: self.recovery.is_shut_out,
            program: (*self.io.upgrade.status).clone(),
            replicas: self.replicas().map(replica).collect(),
        }
    }

    /// In a large cluster most pairs are silent. Returns whether any such member has yet to be heard,
    /// for which [`Node::cluster_status`] should wait for [`GREETING_WAIT`](crate::control::GREETING_WAIT).
    pub fn greet_members(&mut self, now: Instant) -> bool {
        let (now, io) = (self.clock(now), &mut self.io);
        io.peers.survey(&io.config.map, now)
    }

    /// By its own map, so that it needs no answer from the root.
    pub fn cluster_status(&self) -> ClusterStatus {
        let (io, map) = (&self.io, &self.io.config.map);
        let mut status = crate::control::cluster_status(map, io);
        for (status, member) in status.members.iter_mut().zip(&map.members) {
            status.alive |= io.peers.is_presumed_alive(member.id, io.now);
        }
        status
    }

    /// In the shards that it leads: the jobs that wait only for their turn, and how long the oldest has.
    pub fn job_backlog(&self) -> (u64, Duration) {
        let leaders = self.groups.values().filter_map(|group| group.leader.as_ref());
        let backlogs = leaders.map(|leader| leader.scheduler.jobs.backlog(self.io.now));
        backlogs.fold(Default::default(), |all, (due, age)| (all.0 + due, all.1.max(age)))
    }

    /// The size of each table of work in progress. All return to zero on a quiet node.
    pub fn gauges(&self) -> [(&'static str, usize); 20] {
        let leaders = self.groups.values().filter_map(|group| group.leader.as_ref());
        let firings = leaders.clone().map(|leader| leader.scheduler.firings.len());
        [
            ("entry_calls", self.entry.len().max(self.own_calls.len())),
            ("resolving_calls", self.resolver.len()),
            ("keyed_calls", self.keyed.len()),
            ("admitted_calls", self.cells.len() + self.io.unchecked_results.len()),
            ("file_calls", self.cells.file_calls()),
            ("peer_bodies", self.io.bodies.len()),
            ("host_calls", self.host_calls.len()),
            ("hot_services", self.leases.subleases.len()),
            ("subleases", self.leases.sublessor.len()),
            ("control_requests", self.control.len() + self.logs.len() + self.gathering.len()),
            ("name_leases", self.names.len()),
            ("held_connections", self.channels.subscribers.len()),
            ("subscriptions", self.channels.subscribers.subscriptions()),
            ("publishes", self.channels.publisher.len()),
            ("asks", self.io.rpcs.len()),
            ("reads", self.io.reads.len()),
            ("claims", self.io.claims.len()),
            ("attempts", self.attempts.len()),
            ("firings", firings.sum::<usize>() + self.io.former_firings.len()),
            ("leader_requests", leaders.map(|leader| leader.requests()).sum()),
        ]
    }
}
