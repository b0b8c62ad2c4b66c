//! Drives one `RawNode`: lets through only what is safe for it to see.

mod applying;
mod deadlock;
mod extensions;
mod probes;
#[cfg(test)]
mod quorum_tests;
mod ready;
mod rejoining;
mod retention;
mod salvage;
mod succession;
#[cfg(test)]
mod tests;
mod vacancy;
mod windows;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use raft::eraftpb::{self, Entry, MessageType};
use raft::{INVALID_ID, SnapshotStatus, StateRole};
use torpor_model::Instant;
use torpor_state::disk::{Changes, LogPosition, RecoveredGroup, Trust, Vote};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::planted::Bug;

use self::deadlock::Deadlock;
use self::extensions::Extensions;
pub(crate) use self::ready::Progress;
use self::vacancy::Vacancy;
use self::windows::Intake;
use super::lag::Lag;
use super::lazy_followers::LazyFollowers;
use super::log::Log;
use super::rejoin::Rejoin;
use super::snapshot::{Offers, PieceRequest, Pull, SnapshotMessage};
use super::writer::Writer;
use super::{Raft, node_of};
use crate::config::TICK;
use crate::io::Io;
use crate::shard::rpc::SMALL_BYTES_MAX;
use crate::telemetry::note::Note;
use crate::wire::GroupMessage;
use crate::wire::raft::position_of;

/// The silence after which a leader steps down, and before which nobody votes against it.
const ELECTION_TICKS: usize = 5;
const APPEND_BYTES_MAX: u64 = 512 << 10;
pub(super) const APPENDS_IN_FLIGHT_MAX: usize = 64;
const UNCOMMITTED_BYTES_MAX: u64 = 64 << 20;
/// Elections that fail in a row are given twice the time each, up to this many doublings.
const BACKOFF_DOUBLINGS_MAX: u64 = 4;

pub(crate) struct Replica {
    group: GroupId,
    raft: Raft,
    writer: Writer,
    /// As last given to the writer.
    vote: Vote,
    durable_term: u64,
    /// When a term or a vote last reached the disk.
    voted_at: Instant,
    applied: LogPosition,
    /// None once this replica is a full voter.
    rejoin: Option<Rejoin>,
    /// It is its group's only replica, and has nothing but its own word that its disk is current.
    self_cleared: bool,
    /// Why it cannot rejoin, as last noted.
    obstacle: Option<Note>,
    lag: Lag,
    deadlock: Deadlock,
    extensions: Extensions,
    vacancy: Option<Vacancy>,
    pull: Option<Pull>,
    /// A pull did not fit, and none has since. Its rows were dropped, so the disk does not show that.
    pull_lacked_room: bool,
    offers: Offers,
    /// The last entry that all live followers have, as the leader last said.
    held_by_live: u64,
    /// Whether its node has room for it to keep a longer log as a follower.
    may_stretch: bool,
    /// The followers that have had an empty probe in this tick.
    probed: BTreeSet<u64>,
    intakes: BTreeMap<u64, Intake>,
    intake_bytes_max: usize,
    lazy_followers: LazyFollowers,
    /// The disk has stopped answering, so this replica neither leads nor takes in more.
    stalled: bool,
    /// The term as of the last tick, and for how many ticks it had lasted.
    term_age: (u64, usize),
    /// The last term that was seen to have a leader.
    led_term: u64,
    /// The last entry whose commit somebody waits for the followers to hear of. Appends tell them.
    announce_to: u64,
    /// A tick has passed since it last began to apply.
    apply_is_due: bool,
    /// It follows the log without a vote, because it is to be a replica of a successor.
    learns: bool,
    /// It has met the group's release among the committed entries.
    released: bool,
    /// This node has no more use for it, so it only finishes writing.
    closed: bool,
    /// It is to be a successor's first leader, and has yet to be elected or beaten.
    first_successor: bool,
    /// Of its group's parent, if this process has taken part in a planned handover from that.
    pub parent_voters: Option<Vec<NodeId>>,
}

impl Replica {
    pub fn new(group: GroupId, recovered: RecoveredGroup, io: &Io) -> Replica {
        let voters = io.config.map.replicas(group);
        let rank = voters.iter().position(|node| *node == io.config.node);
        // A range of one takes the crate's only randomness away. Ranks keep candidates apart instead.
        let timeout = ELECTION_TICKS + 1 + rank.unwrap_or(0);
        let config = raft::Config {
            id: io.config.node.0.into(),
            heartbeat_tick: 1,
            election_tick: ELECTION_TICKS,
            min_election_tick: timeout,
            max_election_tick: timeout + 1,
            check_quorum: true,
            pre_vote: true,
            applied: recovered.applied.index,
            max_size_per_msg: APPEND_BYTES_MAX,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            max_uncommitted_size: UNCOMMITTED_BYTES_MAX,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let log = Log::new(io.config.node, voters, &recovered);
        let mut raft = Raft::new(&config, log, &logger).expect("valid");
        raft.raft.election_elapsed = ELECTION_TICKS;
        let rejoin = match rank {
            Some(_) => Rejoin::new(recovered.trust, voters.len()),
            None => Rejoin::of_learner(recovered.trust),
        };
        let is_proven = recovered.trust == Trust::Whole || io.planted(Bug::VoteWithLostDisk);
        Replica {
            group,
            raft,
            writer: Writer::default(),
            vote: recovered.vote,
            durable_term: recovered.vote.term,
            voted_at: Instant(0),
            applied: recovered.applied,
            rejoin: (!is_proven).then_some(rejoin),
            self_cleared: false,
            obstacle: None,
            lag: Lag::default(),
            deadlock: Deadlock::default(),
            extensions: Extensions::new(io.now),
            vacancy: None,
            pull: None,
            pull_lacked_room: false,
            offers: Offers::default(),
            held_by_live: 0,
            may_stretch: true,
            intakes: BTreeMap::new(),
            intake_bytes_max: 0,
            probed: BTreeSet::new(),
            lazy_followers: LazyFollowers::new(group, io.config.node, voters),
            stalled: false,
            term_age: (recovered.vote.term, 0),
            led_term: recovered.vote.term,
            announce_to: 0,
            apply_is_due: true,
            learns: rank.is_none(),
            released: false,
            closed: false,
            first_successor: false,
            parent_voters: None,
        }
    }

    pub fn term(&self) -> u64 {
        self.raft.raft.term
    }

    pub fn applied(&self) -> u64 {
        self.applied.index
    }

    pub fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.raft.raft.leader_id).filter(|id| *id != INVALID_ID).map(node_of)
    }

    pub fn votes(&self) -> bool {
        self.rejoin.is_none()
    }

    /// Whether it votes, and would still count as whole after a crash. Only then may the next disk go.
    pub fn is_ready(&self) -> bool {
        // The only replica of a group clears itself after a crash.
        let is_marking = self.writer.is_marking_whole() && !self.is_alone();
        self.votes() && !is_marking
    }

    /// Whether it has caught up with a leader that it hears.
    pub fn is_level(&self, io: &Io) -> bool {
        self.lag.is_level(io.now)
    }

    /// Whether it has yet to catch up with a leader. Without one, there is nobody to be behind.
    pub fn is_behind(&self, io: &Io) -> bool {
        !self.is_level(io) && (self.leader().is_some() || self.lag.is_informed(io.now))
    }

    /// Then its move should be given up.
    pub fn learns_without_room(&self) -> bool {
        self.learns && self.pull_lacked_room
    }

    pub fn last(&self) -> LogPosition {
        let log = &self.raft.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    /// When it must be polled, even if nothing happens.
    pub fn next_due(&self) -> Instant {
        self.lazy_followers.next_due().min(self.stands_at())
    }

    pub fn tick(&mut self, stalled: bool, io: &mut Io) {
        (self.stalled, self.apply_is_due) = (stalled, true);
        if stalled && self.leads() {
            self.raft.raft.become_follower(self.term(), INVALID_ID);
        }
        self.break_deadlock(io);
        let (term, ticks) = self.term_age;
        self.term_age = (self.term(), if term == self.term() { ticks + 1 } else { 0 });
        if self.leader().is_some() {
            self.led_term = self.term();
        }
        self.lazy_followers.flush(io);
        self.probed.clear();
        self.age_intakes(io);
        self.track_learners(io);
        self.yield_to_first(io);
        self.yield_root(io);
        if self.leads() || (self.counts_toward_election() && !self.awaits_votes(io)) {
            self.raft.tick();
        } else {
            // Raft must still learn that its leader is silent, or it would refuse all candidates.
            let knows_leader = self.leader().is_some();
            let elapsed = &mut self.raft.raft.election_elapsed;
            *elapsed += usize::from(knows_leader && *elapsed < ELECTION_TICKS);
        }

        let (term, committed) = (self.term(), self.committed());
        self.end_finished_pull();
        self.pull_lacked_room |= self.pull.as_ref().is_some_and(|pull| pull.lacks_room);
        self.pull.take_if(|pull| !pull.tick(term, committed, io));
        if self.pull.is_none() && !self.is_restoring() {
            self.writer.drop_staged();
        }
        for follower in self.offers.tick(self.group, io) {
            self.raft.report_snapshot(follower.0.into(), SnapshotStatus::Failure);
        }
        self.tick_rejoin(io);
    }

    /// Whether this tick brings the replica closer to standing. On slow disks an election takes two
    /// long syncs, and would never end if the next began on time.
    fn counts_toward_election(&self) -> bool {
        let doublings = (self.term() - self.led_term).saturating_sub(2).min(BACKOFF_DOUBLINGS_MAX);
        self.rejoin.as_ref().is_none_or(|rejoin| rejoin.may_stand(self.last()))
            // A successor that has nothing yet is not at the start of its log, but before it.
            && self.last().index > 0
            && !self.stalled
            && !self.deadlock.rests()
            && self.writer.is_synced()
            && self.term_age.1 + ELECTION_TICKS >= ELECTION_TICKS << doublings
    }

    /// Whether it is a candidate whose voters may still be syncing their votes, each behind another write.
    fn awaits_votes(&self, io: &Io) -> bool {
        self.raft.raft.state == StateRole::Candidate
            && io.now - self.voted_at < io.slow_sync(self.group)
    }

    /// Whether the candidate that has its vote may be about to win. On slow disks, a pre-vote for the
    /// next term would depose that one before its first commit.
    fn awaits_winner(&self, now: Instant) -> bool {
        let raft = &self.raft.raft;
        let wait = match raft.state {
            // Its voters have yet to sync. Its own timeout mostly ends this sooner.
            StateRole::Candidate => 2 * ELECTION_TICKS as u32 * TICK,
            _ if [INVALID_ID, raft.id].contains(&raft.vote) => return false,
            _ => 2 * TICK,
        };
        self.leader().is_none() && (self.writer.is_voting() || now - self.voted_at < wait)
    }

    /// A new incarnation may have lost what the last one acknowledged.
    pub fn forget(&mut self, peer: NodeId) {
        let (id, next) = (u64::from(peer.0), self.last().index + 1);
        self.raft.raft.msgs.retain(|message| message.to != id);
        self.lazy_followers.forget(id);
        self.offers.forget(peer);
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(id) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next);
        }
    }

    pub fn receive(&mut self, from: NodeId, message: GroupMessage, io: &mut Io) {
        match message {
            GroupMessage::Raft(message) => {
                let voters = io.config.map.replicas(self.group);
                self.step(message.into_raft(from, io.config.node, voters), io);
            }
            GroupMessage::RollCall { fence, .. } => self.answer_roll_call(from, fence, io),
            GroupMessage::Present(present) => {
                self.rejoin.iter_mut().for_each(|rejoin| rejoin.hear(from, present));
                self.try_clear(None, io);
                self.stand_as_first_successor();
            }
            GroupMessage::StepIn => unreachable!("its group takes that"),
            GroupMessage::Vouch(position) => self.try_clear(Some(position), io),
            GroupMessage::Snapshot(SnapshotMessage::Pull(request)) => {
                match self.leads() || self.offers.has(from) {
                    true => self.offers.request(self.group, from, request, self.applied.index, io),
                    false => self.send_piece(from, request, None, io),
                }
            }
            GroupMessage::Snapshot(SnapshotMessage::Elsewhere { position, bytes }) => {
                self.offers.follow(from, position, bytes)
            }
            GroupMessage::Snapshot(message) => {
                let pull = self.pull.as_mut();
                if let Some(stage) = pull.and_then(|pull| pull.receive(from, message, io)) {
                    self.writer.next.stage = Some(stage);
                }
            }
        }
    }

    fn step(&mut self, mut message: eraftpb::Message, io: &mut Io) {
        match message.msg_type {
            _ if message.term < self.term() => {}
            MessageType::MsgAppend => {
                self.lag.hear(message.commit, io.now);
                self.announce_to = self.announce_to.max(message.reject_hint);
            }
            MessageType::MsgHeartbeat => self.lag.hear(message.index, io.now),
            _ => {}
        }
        if self.rejoin.as_ref().is_some_and(Rejoin::is_silent) || !self.screen(&mut message, io) {
            return;
        }
        match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                let candidate = LogPosition { term: message.log_term, index: message.index };
                if self.rejoin.as_ref().is_some_and(|rejoin| !rejoin.may_vote_for(candidate)) {
                    return io.note(Note::VoteWithheld, self.group);
                }
                self.hear_candidate(&message, io);
                if message.msg_type == MessageType::MsgRequestPreVote {
                    if message.term == self.term() + 1 && self.awaits_winner(io.now) {
                        return;
                    }
                    self.prepare_pre_vote(message.term);
                }
            }
            MessageType::MsgAppend if self.stalled => return,
            MessageType::MsgAppendResponse => {
                if !message.reject {
                    self.prolong_offer(node_of(message.from), message.index, io);
                }
                return self.step_append_response(message);
            }
            MessageType::MsgHeartbeat => self.hear_heartbeat(&message),
            MessageType::MsgHeartbeatResponse => {
                self.extensions.hear(&message, io.now);
                return self.step_heartbeat_response(message);
            }
            MessageType::MsgSnapshot if self.needs_rows(&message) => {
                if let Some(pull) = &mut self.pull {
                    pull.renew(message, io).into_iter().for_each(|offer| self.step_raft(offer));
                } else if !self.is_restoring() && !self.writer.is_staging() {
                    self.pull = Some(Pull::start(self.group, message, self.committed(), io));
                }
                return;
            }
            _ => {}
        }
        self.step_raft(message);
    }

    fn step_raft(&mut self, message: eraftpb::Message) {
        self.raft.step(message).expect("a replica of this group sent it");
    }

    /// Ends a pull whose snapshot Raft has installed, or has found outdated.
    fn end_finished_pull(&mut self) {
        let is_restoring = self.is_restoring();
        if self.pull.take_if(|pull| pull.is_installing() && !is_restoring).is_some() {
            self.pull_lacked_room = false;
        }
    }

    /// From when Raft takes a snapshot until that is installed. Until then the staged rows must stay,
    /// and Raft must not stand for election: it would look for the entries that the snapshot replaced.
    fn is_restoring(&self) -> bool {
        self.raft.snap().is_some() || self.writer.is_installing()
    }

    /// Whether Raft would restore from this offer, rather than find it outdated.
    fn needs_rows(&self, offer: &eraftpb::Message) -> bool {
        let (log, position) = (&self.raft.raft.raft_log, position_of(offer.get_snapshot()));
        offer.term >= self.term()
            && position.index >= log.committed
            && !log.match_term(position.index, position.term)
    }

    /// Refuses the request if there is nothing to send.
    pub fn send_piece(
        &mut self,
        to: NodeId,
        request: PieceRequest,
        changes: Option<Changes>,
        io: &mut Io,
    ) {
        let outrun = changes.as_ref().is_some_and(|changes| self.is_outrun(changes, io));
        self.offers.answer(self.group, to, request, changes.map(|it| (it, outrun)), io);
    }

    /// Returns the index of the first entry, or none if too much is uncommitted.
    pub fn propose(&mut self, entries: Vec<Bytes>) -> Option<u64> {
        assert!(self.leads(), "a follower would forward the proposal");
        if entries.iter().any(|entry| entry.len() > SMALL_BYTES_MAX) {
            self.size_windows();
        }
        self.offers.count_proposal(&entries);
        let first = self.last().index + 1;
        let proposal = eraftpb::Message {
            msg_type: MessageType::MsgPropose,
            from: self.raft.raft.id,
            entries: entries.into_iter().map(|data| Entry { data, ..Entry::default() }).collect(),
            ..Default::default()
        };
        self.raft.raft.step(proposal).ok()?;
        self.announce_to = self.last().index;
        Some(first)
    }

    /// Proposes entries whose commit the followers may hear of with the next append or heartbeat.
    /// That saves a message to each of them, and its answer.
    pub fn propose_quietly(&mut self, entries: Vec<Bytes>) -> Option<u64> {
        let announce_to = self.announce_to;
        self.propose(entries).inspect(|_| self.announce_to = announce_to)
    }

    /// Proposals are dropped until the successor is elected, or Raft gives up on it.
    pub fn yield_to(&mut self, successor: NodeId) {
        self.raft.transfer_leader(successor.0.into());
    }

    /// Asks a quorum whether this replica still leads. `round` must never be used again.
    pub fn confirm_leadership(&mut self, round: u64) {
        assert!(self.leads(), "a follower would forward the question");
        self.raft.read_index(round.to_be_bytes().to_vec());
    }

    /// The same, but it asks the lazy followers only if the others are late.
    pub fn confirm_leadership_quietly(&mut self, round: u64, now: Instant) {
        self.confirm_leadership(round);
        self.lazy_followers.keep_round(round, &mut self.raft.raft.msgs, now);
    }
}
