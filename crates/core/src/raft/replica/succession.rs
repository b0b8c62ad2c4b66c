//! A replica's part in a handover: learners, the release, and the start and leader of a successor.
//!
//! The release is committed like any entry, but neither it nor any later one is ever applied. So no
//! state, snapshot or leader exists beyond it, and all who hold its base hold the very same rows.

use std::collections::BTreeSet;

use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, Entry, MessageType};
use raft::{GetEntriesContext, StateRole};
use torpor_model::api::Membership;
use torpor_state::disk::{LogPosition, RecoveredGroup, Trust};
use torpor_state::map::{GroupId, NodeId, Origin, Shard, Verdict};
use torpor_state::placement::{self, released_to};

use super::{ELECTION_TICKS, Replica};
use crate::io::Io;
use crate::membership::health::is_much_worse;
use crate::raft::node_of;
use crate::raft::rejoin::Rejoin;
use crate::wire::raft::entry_from_raft;
use crate::wire::{GroupMessage, Message, PeerStatus, Present};

/// For how long a successor's other replicas leave the election to the first.
const FIRST_SUCCESSOR_TICKS: usize = 2;

/// How often a leader that stood in for its group's first replica offers to step aside.
const YIELD_TICKS: usize = 600;

/// How often a leader of the root that is to go, and misses a replica, offers to step aside.
const LEAVING_YIELD_TICKS: usize = 20;

fn is_to_go(node: NodeId, io: &Io) -> bool {
    matches!(io.config.map.membership(node), Some(Membership::Draining | Membership::Leaving))
}

impl Replica {
    pub fn is_learner(&self) -> bool {
        self.learns
    }

    /// Nobody has shown it yet that its group lasted beyond its start.
    pub fn is_silent(&self) -> bool {
        self.rejoin.as_ref().is_some_and(Rejoin::is_silent)
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled
    }

    pub fn is_closed(&self) -> bool {
        self.closed
    }

    /// Whether all that it has to write is written.
    pub fn is_idle(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        self.writer.is_idle() && !self.raft.has_ready() && log.persisted == log.last_index()
    }

    /// Makes a leader send its log to the learners of the map in force, and to no others.
    pub(super) fn track_learners(&mut self, io: &Io) {
        let learners = io.config.map.learners(self.group).filter(|_| self.leads());
        let wanted: BTreeSet<u64> = learners.map(|node| node.0.into()).collect();
        let tracked = self.raft.raft.prs().conf().learners().iter().copied();
        let tracked: BTreeSet<u64> = tracked.filter(|id| *id != self.raft.raft.id).collect();
        for &node_id in wanted.symmetric_difference(&tracked) {
            let change_type = match wanted.contains(&node_id) {
                true => ConfChangeType::AddLearnerNode,
                false => ConfChangeType::RemoveNode,
            };
            let changes = vec![ConfChangeSingle { change_type, node_id, ..Default::default() }];
            let change = ConfChangeV2 { changes: changes.into(), ..Default::default() };
            self.raft.raft.apply_conf_change(&change).expect("no voter changes");
        }
    }

    /// The map spreads first replicas evenly, so leaders are even once each group is back with its own.
    /// Not during a move, nor to one that is to go: the first may have given up the lead for those.
    pub(super) fn yield_to_first(&mut self, io: &Io) {
        let first = io.config.map.replicas(self.group)[0];
        let own = io.peers.peer_status(io.config.node, io.now).expect("it has one").delay;
        // With a margin, so that it does not have to yield again.
        let is_fit = |peer_status: &PeerStatus| {
            peer_status.ready
                && peer_status.sick.is_none()
                && !is_much_worse(peer_status.delay * 2, own)
        };
        let is_ready = io.peers.peer_status(first, io.now).is_some_and(is_fit);
        let is_due = (self.term_age.1 + 1).is_multiple_of(YIELD_TICKS)
            && io.config.map.move_of(self.group).is_none()
            && !is_to_go(first, io);
        if is_due && is_ready && self.leads() && first != io.config.node {
            self.raft.transfer_leader(first.0.into());
        }
    }

    /// The root's leader plans no move to members that it does not hear, so one that is partly cut off
    /// would never be rid of its own replicas.
    pub(super) fn yield_root(&mut self, io: &Io) {
        let ticks = self.term_age.1 + 1;
        let is_due = self.group.is_root() && ticks.is_multiple_of(LEAVING_YIELD_TICKS);
        if !(is_due && self.leads() && is_to_go(io.config.node, io)) {
            return;
        }
        let staying = io.config.map.replicas(self.group).iter().filter(|it| !is_to_go(**it, io));
        let (heard, missed): (Vec<_>, Vec<_>) =
            staying.copied().partition(|node| io.peers.is_present(*node, io.now));
        if !missed.is_empty() && !heard.is_empty() {
            self.yield_to(heard[ticks / LEAVING_YIELD_TICKS % heard.len()]);
        }
    }

    /// Returns whether Raft may see the message. A learner can be dropped and started afresh within
    /// one incarnation, so what its leader believes it to have is only a hint.
    pub(super) fn screen(&mut self, message: &mut eraftpb::Message, io: &Io) -> bool {
        let log = &self.raft.raft.raft_log;
        if self.learns && message.msg_type == MessageType::MsgHeartbeat {
            message.commit *= u64::from(log.match_term(message.commit, message.term));
        }
        // Raft would count a late grant for the term that has begun toward the next, for which the sender
        // has not entered the term before.
        if message.msg_type == MessageType::MsgRequestPreVoteResponse
            && !message.reject
            && message.term != self.raft.raft.term + 1
        {
            return false;
        }
        if message.msg_type == MessageType::MsgTimeoutNow {
            return self.is_ready() && !self.stalled && !self.is_restoring();
        }
        let from = node_of(message.from);
        if io.config.map.replicas(self.group).contains(&from) {
            return true;
        }
        let Some(progress) = self.raft.raft.prs().get(message.from) else { return false };
        if message.reject && message.reject_hint < progress.matched {
            self.forget(from);
            return false;
        }
        true
    }

    /// Returns whether it was proposed. The successors' replicas have just reported as this group's, so they
    /// have begun nothing that this disk could have forgotten.
    pub fn propose_release(&mut self, successors: Vec<Shard>) -> bool {
        let is_proposed = self.propose(vec![placement::release(successors)]).is_some();
        if is_proposed && std::mem::take(&mut self.self_cleared) {
            self.writer.next.whole = true;
        }
        is_proposed
    }

    /// Whether its rows are those that a successor with this `base` starts from. A lone replica with an old disk
    /// may have come to the same position with other entries, and then lacks the release that follows.
    pub fn has_rows_at(&self, base: LogPosition) -> bool {
        let log = &self.raft.raft.raft_log;
        let next = log.entries(base.index + 1, Some(0), GetEntriesContext::empty(false));
        let has_release = next.is_ok_and(|it| it.iter().any(|it| released_to(&it.data).is_some()));
        self.applied == base && (has_release || !self.is_alone() || self.trust() == Trust::Whole)
    }

    pub(super) fn apply_up_to_release(&mut self, committed: &[Entry], io: &mut Io) {
        for entry in committed.iter().map(entry_from_raft) {
            if self.released {
                return;
            }
            let Some(mut successors) = released_to(&entry.data) else {
                self.writer.next.apply.push(entry);
                continue;
            };
            // Its leader had applied an entry of its own term before.
            let base = LogPosition { index: entry.position.index - 1, ..entry.position };
            successors
                .iter_mut()
                .for_each(|it| it.origin = Some(Origin { parent: self.group, base }));
            let told: BTreeSet<_> = io.config.map.learners(self.group).collect();
            io.gossip.learn_verdict(self.group, Verdict::Released(successors));
            if self.leads() {
                told.into_iter().for_each(|learner| io.push_map(learner));
            }
            self.released = true;
        }
    }

    /// Ends its part in the group. It still applies up to `base`, if its log reaches that far.
    /// Returns whether it must be polled for that.
    pub fn close(&mut self, base: Option<LogPosition>) -> bool {
        self.closed = true;
        let log = &mut self.raft.raft.raft_log;
        if let Some(base) = base.filter(|base| log.match_term(base.index, base.term)) {
            log.commit_to(base.index);
        }
        self.raft.has_ready()
    }

    pub fn release_snapshots(&self, io: &mut Io) {
        self.offers.release_all(self.group, io);
    }

    /// This node's replica of a successor, which has this one's rows if it has a `base`.
    pub fn successor(&self, group: GroupId, base: Option<LogPosition>, io: &mut Io) -> Replica {
        let mut successor =
            Replica::new(group, RecoveredGroup::of_successor(self.trust(), base), io);
        if let Some(base) = base {
            successor.lag = self.lag.up_to(base.index);
        }
        if let Some(base) = base.filter(|_| self.is_ready() && !self.self_cleared) {
            successor.raft.raft.election_elapsed = ELECTION_TICKS - FIRST_SUCCESSOR_TICKS;
            let first = io.config.map.replicas(group)[0];
            successor.first_successor = first == io.config.node;
            let present =
                GroupMessage::Present(Present { term: base.term, log: base, lost: false });
            io.peers.send(first, Message::Group(present, group));
            successor.stand_as_first_successor();
        }
        successor
    }

    /// Asks for votes again whenever another of the successor's replicas has started.
    pub(super) fn stand_as_first_successor(&mut self) {
        let undecided =
            matches!(self.raft.raft.state, StateRole::Follower | StateRole::PreCandidate);
        self.first_successor &=
            undecided && self.leader().is_none() && self.term() == self.applied.term;
        if self.first_successor {
            self.raft.campaign().expect("a follower may stand");
        }
    }
}
