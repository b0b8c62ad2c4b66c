//! An election that waits for no silence, because the leader's process is known to have ended, or the leader says
//! that it is sick and has not handed over.
//!
//! The followers stand one after another, in an order that all know. It is an ordinary election with a
//! pre-vote, which only those grant who know of the end too. So one replica's mistake deposes nobody, and
//! that of a quorum costs what a transfer does: no lease rests on the time that an election takes.

use std::time::Duration;

use raft::eraftpb::Message;
use raft::{INVALID_ID, StateRole};
use torpor_model::Instant;
use torpor_state::disk::LogPosition;
use torpor_state::map::NodeId;

use super::Replica;
use crate::config::TICK;
use crate::io::Io;
use crate::raft::node_of;

/// For the others to learn of the end.
const FIRST_WAIT: Duration = Duration::from_millis(5);
/// Between two candidates. The first must be heard before the second stands, or they may split the votes.
const TURN: Duration = Duration::from_millis(25);
/// By then the leader's silence has the same effect.
const LASTS: Duration = Duration::from_millis(500);

pub(super) struct Vacancy {
    term: u64,
    /// The other voters, from the one after the leader on. The first ones usually have its whole log.
    order: Vec<NodeId>,
    stands_at: Instant,
    ends: Instant,
}

impl Vacancy {
    fn place(&self, node: NodeId) -> Option<u32> {
        self.order.iter().position(|it| *it == node).map(|place| place as u32)
    }

    fn round(&self) -> Duration {
        TURN * self.order.len() as u32
    }
}

impl Replica {
    pub fn peer_gone(&mut self, peer: NodeId, io: &Io) {
        let voters = io.config.map.replicas(self.group);
        let leads = |it: &NodeId| *it == peer && self.leader() == Some(peer);
        let Some(leader) = voters.iter().position(leads) else { return };
        let order = [&voters[leader + 1..], &voters[..leader]].concat();
        let (term, ends) = (self.term(), io.now + LASTS);
        let vacancy = Vacancy { term, order, stands_at: io.now + FIRST_WAIT, ends };
        let Some(place) = vacancy.place(io.config.node) else { return };
        self.vacancy = Some(Vacancy { stands_at: vacancy.stands_at + TURN * place, ..vacancy });
    }

    /// The end of a write leads to a poll anyway.
    pub(super) fn stands_at(&self) -> Instant {
        let vacancy = self.vacancy.as_ref().filter(|_| self.writer.is_synced());
        vacancy.map_or(Instant::NEVER, |it| it.stands_at)
    }

    fn open_vacancy(&mut self, now: Instant) -> Option<&mut Vacancy> {
        let (term, is_closed) = (self.term(), self.closed);
        self.vacancy.take_if(|it| it.term != term || now >= it.ends || is_closed);
        self.vacancy.as_mut()
    }

    pub(super) fn fill_vacancy(&mut self, now: Instant) {
        let is_due = now >= self.stands_at();
        let Some(vacancy) = self.open_vacancy(now).filter(|_| is_due) else { return };
        vacancy.stands_at = now + vacancy.round();
        if self.counts_toward_election() && !self.is_restoring() && !self.is_silent() {
            self.raft.campaign().expect("a follower may stand");
        }
    }

    /// Lets Raft heed a request for a vote or a pre-vote, and leaves a candidate that can win its time.
    pub(super) fn hear_candidate(&mut self, request: &Message, io: &Io) {
        let (own, theirs) =
            (self.last(), LogPosition { term: request.log_term, index: request.index });
        let rival = node_of(request.from);
        let Some(vacancy) = self.open_vacancy(io.now) else {
            return self.give_way_to_far(rival, theirs, io);
        };
        let is_earlier = vacancy.place(rival) < vacancy.place(io.config.node);
        if theirs >= own {
            vacancy.stands_at = vacancy.stands_at.max(io.now + vacancy.round());
        }
        let gives_way = theirs > own || (theirs == own && is_earlier);
        match self.raft.raft.state {
            StateRole::PreCandidate if gives_way => {
                self.raft.raft.become_follower(self.term(), INVALID_ID)
            }
            _ => self.raft.raft.leader_id = INVALID_ID,
        }
    }

    /// Ranks keep other candidates a tick apart. Two that are further from each other would both get their pre-votes,
    /// and split the votes in every term.
    fn give_way_to_far(&mut self, rival: NodeId, theirs: LogPosition, io: &Io) {
        let rank = |node| io.config.map.replicas(self.group).iter().position(|it| *it == node);
        if self.raft.raft.state == StateRole::PreCandidate
            && io.peers.transit_max(rival).is_some_and(|it| it >= TICK / 2)
            && (theirs, rank(io.config.node)) > (self.last(), rank(rival))
        {
            self.raft.raft.become_follower(self.term(), INVALID_ID);
        }
    }
}
