//! Carrying out Raft's `Ready`: what is written, and what is sent once it is.

use raft::INVALID_ID;
use raft::eraftpb::{self, MessageType};
use torpor_state::Applied;
use torpor_state::disk::{GroupWrite, LogPosition, Track, Vote, Written};
use torpor_state::planted::Bug;

use super::Replica;
use crate::io::Io;
use crate::raft::writer::Held;
use crate::raft::{node_of, send};
use crate::telemetry::note::Note;
use crate::wire::raft::{entry_from_raft, position_of};

/// What one write did to the state.
#[derive(Default)]
pub(crate) struct Progress {
    pub installed: bool,
    pub applied: Vec<(LogPosition, Applied)>,
}

impl Replica {
    pub fn committed(&self) -> u64 {
        self.raft.raft.raft_log.committed
    }

    /// Carries out what Raft has ready. Returns the latest round that a quorum confirmed.
    /// `wanted` counts the components that this node has yet to fetch.
    pub fn poll(&mut self, wanted: u64, io: &mut Io) -> Option<u64> {
        self.fill_vacancy(io.now);
        let raft = &mut self.raft.raft;
        let announced =
            raft.raft_log.committed >= self.announce_to && raft.commit_to_current_term();
        raft.skip_bcast_commit(announced);
        let mut confirmed = None;
        loop {
            if let Some(held) = self.writer.release() {
                self.release(held, io);
            }
            if !self.raft.has_ready() {
                break;
            }
            confirmed = confirmed.max(self.take_ready(io));
            if io.planted(Bug::AckBeforeSync) {
                let held = self.writer.release_unsynced();
                self.release(held, io);
            }
        }
        self.lazy_followers.poll(&self.raft.raft, io);
        if self.closed {
            return None;
        }
        let committed = self.raft.raft.raft_log.committed;
        if self.leads() {
            self.lag.hear(committed, io.now);
        }
        self.lag.advance(committed, self.applied.index, io.now);
        self.finish_rejoin(wanted, io);
        confirmed
    }

    fn take_ready(&mut self, io: &mut Io) -> Option<u64> {
        let mut ready = self.raft.ready();
        if !ready.snapshot().is_empty() {
            let position = position_of(ready.snapshot());
            self.raft.mut_store().reset(position);
            self.writer.install(position);
        }
        let entries: Vec<_> = ready.entries().iter().map(entry_from_raft).collect();
        if self.raft.mut_store().append(&entries) {
            io.note(Note::LogTruncated, self.group);
        }
        self.writer.append(entries);
        if let Some(state) = ready.hs() {
            let candidate = Some(state.vote).filter(|id| *id != INVALID_ID).map(node_of);
            let vote = Vote { term: state.term, candidate };
            if std::mem::replace(&mut self.vote, vote) != vote {
                self.writer.next.vote = Some(vote);
            }
        }
        self.apply_up_to_release(&ready.take_committed_entries(), io);

        let is_prompt = |message: &_| vouches_for_nothing(message, self.durable_term);
        let (prompt, held): (Vec<_>, _) =
            ready.take_persisted_messages().into_iter().partition(is_prompt);
        self.writer.hold(ready.number(), held);
        for mut message in ready.take_messages().into_iter().chain(prompt) {
            match message.msg_type {
                MessageType::MsgSnapshot => {
                    self.offers.make(node_of(message.to), self.applied.index)
                }
                // Raft leaves these fields unused, and tells of no commit beyond what the follower has.
                MessageType::MsgHeartbeat => {
                    message.index = self.committed();
                    message.reject_hint = self.held_by_linked(io);
                }
                MessageType::MsgHeartbeatResponse => self.extensions.report(&mut message, io.now),
                MessageType::MsgAppend => message.reject_hint = self.announce_to,
                _ => {}
            }
            self.lazy_followers.send(message, &self.raft.raft, self.announce_to, io);
        }
        let round = |state: &raft::ReadState| {
            u64::from_be_bytes(state.request_ctx[..].try_into().expect("a round is eight bytes"))
        };
        let confirmed = ready.read_states().iter().map(round).max();
        self.raft.advance_append_async(ready);
        confirmed
    }

    fn release(&mut self, held: Held, io: &mut Io) {
        if let Some(number) = held.ready {
            self.raft.on_persist_ready(number);
        }
        held.messages.into_iter().for_each(|message| send(self.group, message, io));
    }

    pub fn start_write(&mut self, track: Track, io: &Io) -> Option<GroupWrite> {
        match track {
            Track::Map => None,
            Track::Log => self.writer.start_logging(),
            Track::Apply if self.gathers_entries(io) => None,
            Track::Apply => self.start_applying(io),
        }
    }

    pub fn written(&mut self, written: &mut Written, io: &mut Io) -> Progress {
        let results = written.applied.remove(&self.group).unwrap_or_default();
        let Some(write) = self.writer.finish(written.track, results.len()) else {
            return Progress::default();
        };
        self.durable_term = write.term.unwrap_or(self.durable_term);
        self.voted_at = write.term.map_or(self.voted_at, |_| io.now);
        self.release(write.held, io);
        let term = self.term();
        if write.staged
            && let Some(offer) =
                self.pull.as_mut().and_then(|pull| pull.written(written.space, term, io))
        {
            self.step_raft(offer);
        }
        self.end_finished_pull();
        if write.install.is_some() {
            io.note(Note::SnapshotInstalled, self.group);
        }
        if let Some(position) = write.apply.last().map(|entry| entry.position).or(write.install) {
            self.applied = position;
            self.raft.advance_apply_to(position.index);
        }
        let applied = write.apply.iter().map(|entry| entry.position).zip(results).collect();
        Progress { installed: write.install.is_some(), applied }
    }
}

/// Such a message need not wait for the disk, so a slow sync neither causes nor delays an election.
fn vouches_for_nothing(message: &eraftpb::Message, durable_term: u64) -> bool {
    match message.msg_type {
        MessageType::MsgHeartbeatResponse | MessageType::MsgRequestPreVote => true,
        MessageType::MsgRequestPreVoteResponse => message.term <= durable_term + 1,
        _ => false,
    }
}
