//! A replica's part in roll calls, its own and those of others. [`Rejoin`] has the rules.

use raft::INVALID_ID;
use torpor_state::disk::{LogPosition, Trust};
use torpor_state::map::NodeId;
use torpor_state::planted::Bug;

use super::Replica;
use crate::io::Io;
use crate::raft::rejoin::Rejoin;
use crate::telemetry::note::Note;
use crate::wire::{GroupMessage, Message, Present};

const PLANTED_WAIT_TICKS: u32 = 100;

impl Replica {
    pub fn is_self_cleared(&self) -> bool {
        self.self_cleared
    }

    pub(super) fn is_alone(&self) -> bool {
        self.raft.raft.prs().is_singleton() && !self.learns
    }

    /// The members that it must hear from before it votes, as there is no leader to clear it.
    pub fn awaited(&self, io: &Io) -> Vec<NodeId> {
        let waits = self.leader().is_none() && !self.learns && !self.closed;
        let Some(rejoin) = self.rejoin.as_ref().filter(|_| waits) else { return Vec::new() };
        let mut asked = match self.is_alone() && !rejoin.is_lost() {
            true => io.uncanvassed(),
            false => io.config.map.replicas(self.group).to_vec(),
        };
        asked.retain(|node| *node != io.config.node && rejoin.misses(*node));
        asked
    }

    /// Stops waiting for the replicas that are away, if the rest are a quorum. Returns whether it did.
    pub fn overrule(&mut self, io: &mut Io) -> bool {
        if self.awaited(io).is_empty() || io.config.map.is_sealed(self.group) {
            return false;
        }
        let Some(term) = self.rejoin.as_mut().and_then(Rejoin::overrule) else { return false };
        io.note(Note::ClearedByOperator, self.group);
        self.spend_vote(term);
        true
    }

    pub(super) fn tick_rejoin(&mut self, io: &mut Io) {
        self.rejoin.iter_mut().for_each(Rejoin::tick);
        self.try_clear(None, io);
        let Some(rejoin) = &self.rejoin else { return };
        let roll_call =
            GroupMessage::RollCall { silent: rejoin.is_silent(), fence: rejoin.fence() };
        for &node in io.config.map.replicas(self.group) {
            io.peers.send(node, Message::Group(roll_call.clone(), self.group));
        }
        let obstacle = match rejoin.is_hopeless() {
            true => Some(Note::TooManyDisksLost),
            false => (!self.awaited(io).is_empty()).then_some(Note::ReplicasAwaited),
        };
        if std::mem::replace(&mut self.obstacle, obstacle) != obstacle {
            obstacle.into_iter().for_each(|note| io.note(note, self.group));
        }
        if io.planted(Bug::TrustAfterWait) && rejoin.ticks() == PLANTED_WAIT_TICKS {
            self.overrule(io);
        }
    }

    pub(super) fn answer_roll_call(&mut self, from: NodeId, fence: u64, io: &mut Io) {
        let lost = self.rejoin.as_ref().is_some_and(Rejoin::is_lost);
        let mut present = Present { term: self.durable_term, log: self.last(), lost };
        match io.planted(Bug::NoRollCallFence) {
            false => self.enter_term(fence),
            true => present.term = present.term.max(fence),
        }
        io.send(from, Message::Group(GroupMessage::Present(present), self.group));
    }

    /// A pre-vote for `term` is granted only from the term before it, and sent once that is durable. So
    /// a quorum is at most one term behind any candidate, which bounds the term of a forgotten vote.
    pub(super) fn prepare_pre_vote(&mut self, term: u64) {
        self.enter_term(term.saturating_sub(1));
    }

    pub(super) fn try_clear(&mut self, vouched: Option<LogPosition>, io: &mut Io) {
        if self.is_silent() && self.is_alone() && !io.canvass() {
            return;
        }
        if let Some((note, term)) = self.rejoin.as_mut().and_then(|it| it.clear(vouched)) {
            io.note(note, self.group);
            self.spend_vote(term);
        }
    }

    fn enter_term(&mut self, term: u64) {
        if term > self.term() {
            self.raft.raft.become_follower(term, INVALID_ID);
        }
    }

    /// Its vote in `term` may be spent. Giving it to itself spends it for sure.
    fn spend_vote(&mut self, term: u64) {
        self.enter_term(term);
        self.led_term = self.led_term.max(term);
        let raft = &mut self.raft.raft;
        if term == raft.term && raft.vote == INVALID_ID {
            raft.vote = raft.id;
        }
    }

    /// Makes it a full voter once it has caught up. Its node has yet to fetch `wanted` components.
    pub(super) fn finish_rejoin(&mut self, wanted: u64, io: &mut Io) {
        if let Some(done) = self.rejoin.take_if(|it| it.is_done(self.applied, wanted == 0)) {
            self.self_cleared = self.is_alone() && !io.planted(Bug::TrustLoneDisk);
            self.writer.next.whole = !self.self_cleared;
            if self.self_cleared {
                // If the operator has overruled it, that holds until the next boot.
                io.gossip.canvass.end();
            }
            if done.trust() == Trust::Lost && !self.learns {
                io.note(Note::Rebuilt, self.group);
            }
        }
    }
}
