//! How a leader ends its group, once the root has planned its successors.
//!
//! It waits until the successors' replicas have caught up, pauses all proposals until a quorum of each has
//! the whole log and all code, and then proposes the *release*. The pause is only this leader's own
//! restraint: a successor that lacks the release carries on as if nothing had happened.
//!
//! Code of which no whole copy can be had holds up only a move that takes its shard off a node.
//!
//! A leader that does not hear the nodes of the move leaves the lead to a replica that stays and hears them.
//!
//! A move that is given up is given up in the log, where every later leader finds it. Only then may
//! its learners drop what they have copied.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;
use torpor_model::api::Membership;
use torpor_state::Command;
use torpor_state::map::plan::replicas_possible;
use torpor_state::map::{ClusterMap, GroupId, Move, NodeId, Shard};
use torpor_state::placement::PlacementCommand;
use torpor_state::planted::Bug;

use super::{Chore, Leader};
use crate::config::TICK;
use crate::io::Io;
use crate::placement::copiers;
use crate::raft::Replica;
use crate::telemetry::note::Note;
use crate::wire::SuccessorReport;

/// A replica is close enough for the pause if it has what the leader had this long ago.
const CLOSE_TICKS: u32 = 5;
const CLOSE_COMPONENTS: u64 = 64;
const REPORT_LASTS: Duration = Duration::from_millis(500);
/// How long a pause waits for more than a quorum. One that is left behind needs a snapshot.
const STRAGGLER_WAIT: Duration = Duration::from_millis(300);
/// Doubles with each pause that fails, for slow disks. As long again passes before the next.
const PAUSE_FIRST: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(4);
/// By then the other replicas have missed a node that is down, too.
const CUT_OFF_TICKS: u32 = 20;
/// A move whose nodes stay away, lack room or have hung disks for this long is given up.
const ABSENT_TICKS_MAX: u32 = 100;

pub(super) struct Handover {
    attempt: GroupId,
    reports: BTreeMap<NodeId, (SuccessorReport, Instant)>,
    ticks: u32,
    absent_ticks: u32,
    /// Never reset: a copy that fills a disk is dropped, and then begins again.
    crowded_ticks: u32,
    /// The replica that is to be offered the lead.
    next_leader: Option<NodeId>,
    /// What the leader had applied one and two periods of `CLOSE_TICKS` ago.
    marks: [u64; 2],
    pause: Duration,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Copying { until: Instant },
    Paused { since: Instant },
    Released,
}

impl Handover {
    pub fn forget(&mut self, restarted: NodeId) {
        self.reports.remove(&restarted);
    }

    fn has(&self, node: NodeId, applied: u64, wanted_max: u64, now: Instant) -> bool {
        self.reports.get(&node).is_some_and(|(report, at)| {
            report.applied >= applied && report.wanted <= wanted_max && now - *at < REPORT_LASTS
        })
    }

    /// One node's word is enough. It has asked all replicas, which may not know what they lack.
    fn any_has_lost_code(&self, now: Instant) -> bool {
        self.reports.values().any(|(report, at)| report.has_lost_code && now - *at < REPORT_LASTS)
    }

    fn hears_move(&self, node: NodeId, now: Instant) -> bool {
        self.reports.get(&node).is_some_and(|(it, at)| it.hears_move && now - *at < REPORT_LASTS)
    }

    /// A replica that copied after the release would refuse the shard's calls meanwhile.
    fn any_is_copying(&self, now: Instant) -> bool {
        self.reports.values().any(|(report, at)| report.copying && now - *at < REPORT_LASTS)
    }
}

fn has_quorums(planned: &Move, counts: impl Fn(NodeId) -> bool) -> bool {
    let has_quorum = |successor: &Shard| {
        successor.replicas.iter().filter(|node| counts(**node)).count() * 2
            > successor.replicas.len()
    };
    planned.successors.iter().all(has_quorum)
}

fn drops_replica(planned: &Move, map: &ClusterMap) -> bool {
    let stays = |node| planned.successors.iter().all(|successor| successor.replicas.contains(node));
    !map.replicas(planned.from).iter().all(stays)
}

impl Leader {
    /// Whether a node that `hears` these could lead the group through the move.
    pub fn hears_move(planned: &Move, map: &ClusterMap, hears: impl Fn(NodeId) -> bool) -> bool {
        let voters = map.replicas(planned.from).iter().filter(|node| hears(**node));
        voters.count() >= map.quorum(planned.from)
            && map.learners(planned.from).all(&hears)
            && has_quorums(planned, hears)
    }

    /// A released group may have successors already, which makes all that its leader knows stale.
    pub(super) fn has_released(&self) -> bool {
        self.handover.as_ref().is_some_and(|handover| handover.phase == Phase::Released)
    }

    pub fn resting(&self) -> &[NodeId] {
        self.planner.as_ref().map_or(&[], |planner| planner.resting())
    }

    pub(super) fn hear_successor(&mut self, from: NodeId, report: SuccessorReport, now: Instant) {
        if let Some(handover) = self.handover.as_mut().filter(|it| it.attempt == report.attempt) {
            handover.reports.insert(from, (report, now));
        }
    }

    pub(super) fn tick_handover(&mut self, applied: u64, io: &mut Io) {
        if self.has_released() {
            return;
        }
        let map = io.gossip.known().clone();
        let planned = map.move_of(self.group);
        self.handover.take_if(|it| Some(it.attempt) != planned.map(Move::attempt));
        let Some(planned) = planned else { return };
        let handover = self.handover.get_or_insert_with(|| Handover {
            attempt: planned.attempt(),
            reports: BTreeMap::new(),
            ticks: 0,
            absent_ticks: 0,
            crowded_ticks: 0,
            next_leader: None,
            marks: [applied; 2],
            pause: PAUSE_FIRST,
            // Otherwise one handover after another could hold up acknowledgments for as long as they last.
            phase: Phase::Copying { until: self.parent_leases.end + TICK },
        });
        handover.ticks += 1;
        if handover.ticks.is_multiple_of(CLOSE_TICKS) {
            handover.marks = [applied, handover.marks[0]];
        }
        let present = |node| io.peers.is_present(node, io.now);
        let replicas = map.replicas(self.group);
        let is_unfit =
            |node| !replicas.contains(&node) && (!present(node) || io.takes_no_copy(node));
        // Members may have joined since the move was planned.
        let wanted = || planned.successors[0].replicas.len().max(replicas_possible(&map, is_unfit));
        // The root then plans one that only adds replicas, which need not wait.
        let waits_with_few = io.lost_code(self.group).is_some()
            && drops_replica(planned, &map)
            && wanted() > replicas.len();
        let is_cut_off = !Leader::hears_move(planned, &map, present);
        let able = !waits_with_few
            && !is_cut_off
            && !copiers(planned, &map).any(|node| io.takes_no_copy(node));
        handover.absent_ticks = if able { 0 } else { handover.absent_ticks + 1 };
        handover.crowded_ticks += u32::from(copiers(planned, &map).any(|node| io.is_crowded(node)));
        if is_cut_off && handover.absent_ticks.is_multiple_of(CUT_OFF_TICKS) {
            let mut others = replicas.iter().copied().filter(|node| *node != io.config.node);
            handover.next_leader = others.find(|node| handover.hears_move(*node, io.now));
        }
        let unwanted = |node| map.membership(node) != Some(Membership::Active);
        if handover.absent_ticks.max(handover.crowded_ticks) > ABSENT_TICKS_MAX
            || map.learners(self.group).any(unwanted)
        {
            handover.phase = Phase::Copying { until: Instant::NEVER };
            let command = Command::Placement(PlacementCommand::GiveUp(planned.attempt()));
            self.start_chore(Chore::GiveUp, &command, io);
        }
    }

    /// Takes the handover as far as it can go. Returns whether proposals must wait.
    pub(super) fn hand_over(&mut self, replica: &mut Replica, io: &mut Io) -> bool {
        let Some(handover) = &mut self.handover else { return false };
        let (map, now) = (io.gossip.known().clone(), io.now);
        let Some(planned) = map.move_of(self.group).filter(|it| it.attempt() == handover.attempt)
        else {
            return handover.phase == Phase::Released;
        };
        handover.next_leader.take().into_iter().for_each(|node| replica.yield_to(node));
        let close = |node| handover.has(node, handover.marks[1], CLOSE_COMPONENTS, now);
        let loses_nothing = !(drops_replica(planned, &map) && handover.any_has_lost_code(now));
        let caught_up = map.learners(self.group).all(close)
            && has_quorums(planned, close)
            && loses_nothing
            && !handover.any_is_copying(now);
        let code_max = if io.planted(Bug::ReleaseWithoutCode) { u64::MAX } else { 0 };
        let level = |node| handover.has(node, replica.last().index, code_max, now);
        let all_level = planned.nodes().all(|node| level(node) || !close(node));
        let done = has_quorums(planned, level) && loses_nothing && self.proposed.is_empty();
        handover.phase = match handover.phase {
            Phase::Copying { until } if now >= until && caught_up => Phase::Paused { since: now },
            Phase::Paused { since }
                if done
                    && (all_level || now - since > STRAGGLER_WAIT)
                    && replica.propose_release(planned.successors.clone()) =>
            {
                Phase::Released
            }
            Phase::Paused { since } if now - since > handover.pause => {
                io.note(Note::HandoverPutOff, self.group);
                handover.pause = PAUSE_MAX.min(handover.pause * 2);
                Phase::Copying { until: now + handover.pause }
            }
            phase => phase,
        };
        matches!(handover.phase, Phase::Paused { .. } | Phase::Released)
    }
}
