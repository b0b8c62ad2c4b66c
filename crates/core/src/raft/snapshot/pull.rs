//! The follower's side of a snapshot.

use bytes::Bytes;
use raft::eraftpb;
use torpor_state::disk::{Changes, LogPosition, Stage};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::planted::Bug;
use torpor_state::room::DiskSpace;

use super::{PieceRequest, SILENT_TICKS_MAX, SnapshotMessage};
use crate::io::Io;
use crate::raft::node_of;
use crate::telemetry::note::Note;
use crate::wire::raft::snapshot_at;

const REPEAT_TICKS: u32 = 4;
/// The most that one piece may take to come and be written. The source's pin holds room on its disk.
const PIECE_TICKS_MAX: u32 = 1200;
/// A piece takes up to four times its size in the journal and a checkpoint, and as much must be left.
const PIECE_ROOM_FACTOR: u64 = 8;

pub(in crate::raft) struct Pull {
    group: GroupId,
    source: NodeId,
    /// That of the latest term.
    offer: eraftpb::Message,
    /// The replica's term and commit index when it began.
    began: (u64, u64),
    request: PieceRequest,
    /// The state that the source pinned for this pass, known from its first piece.
    position: Option<LogPosition>,
    phase: Phase,
    /// Since the request was first sent, and since the source was last heard.
    request_ticks: u32,
    silent_ticks: u32,
    /// In all passes, and in this one.
    staged_bytes: u64,
    pass_bytes: u64,
    /// What the disk had left after the last piece.
    space: Option<DiskSpace>,
    /// That is why it has failed.
    pub lacks_room: bool,
}

#[derive(PartialEq)]
enum Phase {
    Asking,
    Writing {
        next: Option<Bytes>,
        outrun: bool,
    },
    /// All rows are staged, and the present leader has yet to make an offer.
    Staged,
    /// Raft has the offer. The leader must keep its log until it hears of that.
    Installing,
    Failed,
}

impl Pull {
    pub fn start(group: GroupId, offer: eraftpb::Message, committed: u64, io: &mut Io) -> Pull {
        let request = PieceRequest { number: 0, since: None, after: None };
        let (position, request_ticks, silent_ticks, staged_bytes, pass_bytes) = Default::default();
        let phase = Phase::Asking;
        let mut pull = Pull {
            group,
            source: node_of(offer.from),
            began: (offer.term, committed),
            offer,
            request,
            position,
            phase,
            request_ticks,
            silent_ticks,
            staged_bytes,
            pass_bytes,
            space: None,
            lacks_room: false,
        };
        pull.ask(io);
        pull
    }

    fn ask(&mut self, io: &mut Io) {
        (self.request.number, self.request_ticks, self.phase) = (io.number(), 0, Phase::Asking);
        self.repeat(io);
    }

    fn repeat(&self, io: &mut Io) {
        SnapshotMessage::Pull(self.request.clone()).send(self.group, self.source, io);
    }

    /// Takes a further offer. Returns the one for Raft, if that was all that it waited for.
    pub fn renew(&mut self, offer: eraftpb::Message, io: &Io) -> Option<eraftpb::Message> {
        if offer.term > self.offer.term {
            self.offer = offer;
        }
        self.finish(self.offer.term, io)
    }

    /// Raft takes a snapshot only from the leader of its `term`, whose log must lead on from it.
    fn finish(&mut self, term: u64, io: &Io) -> Option<eraftpb::Message> {
        let position = self.position.filter(|_| self.phase == Phase::Staged)?;
        (self.offer.term >= term.max(position.term)).then_some(())?;
        self.phase = Phase::Installing;
        let mut offer = self.offer.clone();
        offer.set_snapshot(snapshot_at(
            position,
            io.config.map.replicas(self.group),
            io.config.node,
        ));
        Some(offer)
    }

    pub fn is_installing(&self) -> bool {
        self.phase == Phase::Installing
    }

    /// Returns whether the pull is still worth going on with.
    pub fn tick(&mut self, term: u64, committed: u64, io: &mut Io) -> bool {
        self.request_ticks += 1;
        let is_heard = self.phase == Phase::Staged || io.peers.is_responsive(self.source, io.now);
        self.silent_ticks = if is_heard { 0 } else { self.silent_ticks + 1 };
        // A later leader may still have the log that it lacks.
        let is_needless =
            term > self.began.0 && (committed > self.began.1 || io.planted(Bug::PullEndsWithTerm));
        let is_hopeless = self.silent_ticks > SILENT_TICKS_MAX
            || self.request_ticks > PIECE_TICKS_MAX
            || is_needless;
        let waits = matches!(self.phase, Phase::Asking | Phase::Staged);
        if self.phase == Phase::Failed || (waits && is_hopeless) {
            io.note(Note::SnapshotAbandoned, self.group);
            return false;
        }
        if !is_hopeless && self.request_ticks.is_multiple_of(REPEAT_TICKS) {
            self.repeat(io);
        }
        let leader = node_of(self.offer.from);
        if let Some(position) = self.position.filter(|_| !is_hopeless && leader != self.source) {
            let bytes = self.pass_bytes;
            SnapshotMessage::Elsewhere { position, bytes }.send(self.group, leader, io);
        }
        true
    }

    /// Returns the rows to write, if this is the piece that was asked for.
    pub fn receive(
        &mut self,
        from: NodeId,
        message: SnapshotMessage,
        io: &mut Io,
    ) -> Option<Stage> {
        if from != self.source || self.phase != Phase::Asking {
            return None;
        }
        match message {
            SnapshotMessage::Piece { request, changes, outrun } if request == self.request => {
                return self.take(changes, outrun, io);
            }
            SnapshotMessage::Sent { number } if number == self.request.number => self.ask(io),
            SnapshotMessage::Refused { number } if number == self.request.number => {
                self.phase = Phase::Failed;
            }
            _ => {}
        }
        None
    }

    fn take(&mut self, changes: Changes, outrun: bool, io: &Io) -> Option<Stage> {
        let Changes { position, rows, removed, next } = changes;
        // Rows that filled the disk would hold up the write that drops them.
        let piece_bytes = torpor_state::size_of(&rows) as u64;
        let needed_bytes = self.staged_bytes + PIECE_ROOM_FACTOR * piece_bytes;
        self.lacks_room = self.space.iter().chain([&io.disk]).any(|it| it.stops_copy(needed_bytes));
        let is_other_state = *self.position.get_or_insert(position) != position;
        if self.lacks_room || is_other_state {
            self.phase = Phase::Failed;
            return None;
        }
        self.phase = Phase::Writing { next, outrun };
        self.staged_bytes += piece_bytes;
        self.pass_bytes += piece_bytes;
        let first = self.request.since.is_none() && self.request.after.is_none();
        Some(Stage { first, rows, removed })
    }

    /// Returns the offer for Raft once the last piece is written.
    pub fn written(
        &mut self,
        space: Option<DiskSpace>,
        term: u64,
        io: &mut Io,
    ) -> Option<eraftpb::Message> {
        self.space = space;
        let Phase::Writing { next, outrun } = std::mem::replace(&mut self.phase, Phase::Staged)
        else {
            unreachable!("a piece was being written")
        };
        if next.is_none() && !outrun {
            return self.finish(term, io);
        }
        if next.is_none() {
            (self.request.since, self.pass_bytes) = (self.position.take(), 0);
        }
        self.request.after = next;
        self.ask(io);
        None
    }
}
