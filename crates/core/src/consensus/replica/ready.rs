//! Carrying out Raft's `Ready`: what is written, what is sent once it is, and how much log is kept.

use raft::INVALID_ID;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::config::Bounds;
use crate::consensus::writer::Held;
use crate::consensus::{node_of, send};
use crate::disk::{GroupWrite, LogEntry, LogPosition, Track, Vote, Written};
use crate::io::Io;
use crate::note::Note;
use crate::planted::Bug;
use crate::state::Applied;

/// While a follower pulls a snapshot, the log that must follow it may grow this many times longer.
const LOG_ENTRIES_STRETCH: usize = 64;
const LOG_BYTES_STRETCH: usize = 8;
/// The same while a follower is away or behind, and the log would still spare it a snapshot. A restart
/// reads the whole log, so this is less.
const ABSENCE_ENTRIES_STRETCH: usize = 16;
const ABSENCE_BYTES_STRETCH: usize = 4;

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
        self.reserves.poll(&self.raft.raft, io);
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
            let position = LogPosition::from(ready.snapshot());
            self.raft.mut_store().reset(position);
            self.writer.install(position);
        }
        let entries: Vec<_> = ready.entries().iter().map(LogEntry::from).collect();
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
            if message.msg_type == MessageType::MsgSnapshot {
                self.offers.touch(node_of(message.to));
            }
            // Raft leaves this field unused, and tells of no commit beyond what the follower has.
            if message.msg_type == MessageType::MsgHeartbeat {
                message.index = self.raft.raft.raft_log.committed;
            }
            self.reserves.send(message, &self.raft.raft, self.announce_to, io);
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
            Track::Map => return None,
            Track::Log => return self.writer.start_logging(),
            Track::Apply => {}
        }
        let Bounds { log_entries, log_bytes, .. } = io.config.bounds;
        let log_bytes = log_bytes.min(io.disk.log_bytes_max());
        let (entries_max, bytes_max) = match self.offers.is_empty() {
            true if self.is_awaited(log_entries / 4) => {
                (log_entries * ABSENCE_ENTRIES_STRETCH, log_bytes * ABSENCE_BYTES_STRETCH)
            }
            true => (log_entries, log_bytes),
            false => (log_entries * LOG_ENTRIES_STRETCH, log_bytes * LOG_BYTES_STRETCH),
        };
        let log = self.raft.mut_store();
        self.writer.start_applying(|| log.compact(self.applied.index, entries_max, bytes_max))
    }

    /// Whether this leader's log has what some follower needs that is over `entries` behind.
    fn is_awaited(&self, entries: usize) -> bool {
        let (raft, recent) = (&self.raft.raft, self.applied.index.saturating_sub(entries as u64));
        let first = raft.raft_log.first_index();
        self.leads() && raft.prs().iter().any(|(_, it)| it.matched < recent && it.next_idx >= first)
    }

    pub fn written(&mut self, written: &mut Written, io: &mut Io) -> Progress {
        let results = written.applied.remove(&self.group).unwrap_or_default();
        let Some(write) = self.writer.finish(written.track, results.len()) else {
            return Progress::default();
        };
        self.durable_term = write.term.unwrap_or(self.durable_term);
        self.release(write.held, io);
        if write.staged
            && let Some(offer) = self.pull.as_mut().and_then(|pull| pull.written(io))
        {
            self.pull = None;
            self.raft.step(offer).expect("a replica of this group sent it");
        }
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
