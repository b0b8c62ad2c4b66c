//! The followers that a leader does not need for its quorum get calls' entries in batches, and no rounds for reads.
//!
//! A commit waits only for the first few followers, yet each of the others would pay a packet each way
//! and a sync for it. So appends to those *lazy followers* are merged and kept back, which Raft takes for a
//! slow network. A follower that holds up a commit or a round becomes lazy, and the others get all at once.

use std::collections::VecDeque;
use std::time::Duration;

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use torpor_model::Instant;
use torpor_state::map::{GroupId, NodeId};

use super::log::Log;
use super::{node_of, send};
use crate::io::Io;

/// How long a commit waits for the first followers alone, where a usual one takes under half of this.
pub(super) const QUORUM_WAIT: Duration = Duration::from_millis(8);
/// On slower machines most commits would go to all followers after all. So the wait grows by a step with each that
/// is late, and shrinks a little with each that is not. It settles where one in ten is late, and moves a follower back.
const WAIT_STEP: Duration = Duration::from_millis(1);
const TIMELY_PER_STEP: u32 = 9;
const WAIT_MAX: Duration = Duration::from_millis(24);
/// Half of Raft's window, so that it goes on making appends.
const MERGED_APPENDS_MAX: usize = super::replica::APPENDS_IN_FLIGHT_MAX / 2;
const MERGED_BYTES_MAX: usize = 64 << 10;

pub(super) struct LazyFollowers {
    group: GroupId,
    /// The other voters. The first half complete a quorum, and the rest are the lazy followers.
    followers: Vec<Follower>,
    /// The last index and the time of each append that is kept back and not committed, oldest first.
    uncommitted: VecDeque<(u64, Instant)>,
    round: Option<KeptRound>,
    wait: Duration,
}

/// The latest round for reads, while it is open. Its end also ends all earlier ones.
struct KeptRound {
    number: u64,
    since: Instant,
    heartbeats: Vec<Message>,
}

struct Follower {
    id: u64,
    kept: Option<Message>,
    appends: usize,
    bytes: usize,
}

impl LazyFollowers {
    /// Those after `node` come first, so that each replica starts as the reserve of as many leaders.
    pub fn new(group: GroupId, node: NodeId, voters: &[NodeId]) -> LazyFollowers {
        let (before, after) = voters.split_at(voters.iter().take_while(|it| **it != node).count());
        let others = after.iter().skip(1).chain(before);
        let follower = |it: &NodeId| Follower { id: it.0.into(), kept: None, appends: 0, bytes: 0 };
        LazyFollowers {
            group,
            followers: others.map(follower).collect(),
            uncommitted: VecDeque::new(),
            round: None,
            wait: QUORUM_WAIT,
        }
    }

    fn needed(&self) -> usize {
        self.followers.len().div_ceil(2)
    }

    /// Sends a message, or keeps it back. Entries up to `urgent` concern the followers themselves.
    pub fn send(&mut self, message: Message, raft: &raft::Raft<Log>, urgent: u64, io: &mut Io) {
        let place = self.followers.iter().position(|it| it.id == message.to);
        let Some(place) = place.filter(|_| message.msg_type == MessageType::MsgAppend) else {
            return send(self.group, message, io);
        };
        let follows = |it: &raft::Progress| it.state == ProgressState::Replicate;
        let may_wait = place >= self.needed()
            && raft.lead_transferee.is_none()
            && raft.prs().get(message.to).is_some_and(|it| follows(it) && it.matched >= urgent)
            && !message.entries.is_empty();
        let last = last_index(&message);
        let follower = &mut self.followers[place];
        follower.keep(message, self.group, io);
        if !may_wait || follower.is_full() {
            follower.flush(self.group, io);
        } else if self.uncommitted.back().is_none_or(|(newest, _)| *newest < last) {
            self.uncommitted.push_back((last, io.now));
        }
    }

    /// Takes the lazy followers' heartbeats of a new round out of `unsent`.
    pub fn keep_round(&mut self, number: u64, unsent: &mut Vec<Message>, now: Instant) {
        let lazy = &self.followers[self.needed()..];
        let may_wait = |it: &mut Message| {
            it.msg_type == MessageType::MsgHeartbeat
                && it.context[..] == number.to_be_bytes()
                && lazy.iter().any(|follower| follower.id == it.to)
        };
        let heartbeats = unsent.extract_if(.., may_wait).collect();
        self.round = Some(KeptRound { number, since: now, heartbeats });
    }

    /// Calls on the lazy followers if a commit or a round is late.
    pub fn poll(&mut self, raft: &raft::Raft<Log>, io: &mut Io) {
        while self.uncommitted.pop_front_if(|(it, _)| *it <= raft.raft_log.committed).is_some() {
            self.wait = QUORUM_WAIT.max(self.wait - WAIT_STEP / TIMELY_PER_STEP);
        }
        if let Some(&(late, since)) = self.uncommitted.front()
            && since + self.wait <= io.now
        {
            self.wait = WAIT_MAX.min(self.wait + WAIT_STEP);
            self.demote(|id| raft.prs().get(id).is_none_or(|it| it.matched < late), io);
            self.flush(io);
        }
        let Some(round) = self.round.take() else { return };
        match raft.read_only.pending_read_index.get(&round.number.to_be_bytes()[..]) {
            Some(open) if round.since + self.wait <= io.now => {
                self.demote(|id| !open.acks.contains(&id), io);
                round.heartbeats.into_iter().for_each(|it| send(self.group, it, io));
            }
            Some(_) => self.round = Some(round),
            None => {}
        }
    }

    fn demote(&mut self, lags: impl Fn(u64) -> bool, io: &Io) {
        let needed = self.needed();
        let laggards: Vec<_> = self.followers.extract_if(..needed, |it| lags(it.id)).collect();
        self.followers.extend(laggards);
        // Otherwise each hiccup of the others would bring a sick one forward again.
        self.followers.sort_by_key(|it| io.peers.is_sick(node_of(it.id)));
    }

    pub fn next_due(&self) -> Instant {
        let append = self.uncommitted.front().map(|(_, since)| *since);
        let oldest = append.into_iter().chain(self.round.as_ref().map(|it| it.since)).min();
        oldest.map_or(Instant::NEVER, |since| since + self.wait)
    }

    /// Runs on each tick too, so no reserve is further behind than that.
    pub fn flush(&mut self, io: &mut Io) {
        self.uncommitted.clear();
        self.followers.iter_mut().for_each(|follower| follower.flush(self.group, io));
    }

    /// Nothing that was meant for one incarnation may reach the next.
    pub fn forget(&mut self, id: u64) {
        self.followers.iter_mut().filter(|it| it.id == id).for_each(|it| it.kept = None);
        self.round.iter_mut().for_each(|round| round.heartbeats.retain(|it| it.to != id));
    }
}

impl Follower {
    fn keep(&mut self, mut append: Message, group: GroupId, io: &mut Io) {
        let bytes: usize = append.entries.iter().map(|entry| entry.data.len()).sum();
        let continues =
            |kept: &Message| (kept.term, last_index(kept)) == (append.term, append.index);
        match &mut self.kept {
            Some(kept) if continues(kept) && self.bytes + bytes <= MERGED_BYTES_MAX => {
                (kept.commit, kept.reject_hint) = (append.commit, append.reject_hint);
                append.take_entries().into_iter().for_each(|entry| kept.entries.push(entry));
                (self.appends, self.bytes) = (self.appends + 1, self.bytes + bytes);
            }
            _ => {
                self.flush(group, io);
                (self.kept, self.appends, self.bytes) = (Some(append), 1, bytes);
            }
        }
    }

    fn is_full(&self) -> bool {
        self.appends >= MERGED_APPENDS_MAX || self.bytes >= MERGED_BYTES_MAX
    }

    fn flush(&mut self, group: GroupId, io: &mut Io) {
        self.kept.take().into_iter().for_each(|append| send(group, append, io));
    }
}

fn last_index(append: &Message) -> u64 {
    append.index + append.entries.len() as u64
}
