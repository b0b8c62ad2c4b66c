//! The follower's side of a snapshot.

use bytes::Bytes;
use raft::eraftpb;
use torpor_state::disk::{Changes, LogPosition, Stage};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::room::DiskSpace;

use super::{PieceRequest, SILENT_TICKS_MAX, SnapshotMessage};
use crate::io::Io;
use crate::raft::node_of;
use crate::telemetry::note::Note;
use crate::wire::raft::snapshot_at;

const REPEAT_TICKS: u32 = 4;
/// The most that one piece may take to come and be written. The leader's pin holds room on its disk.
const PIECE_TICKS_MAX: u32 = 1200;
/// A piece takes up to four times its size in the journal and a checkpoint, and as much must be left.
const PIECE_ROOM_FACTOR: u64 = 8;

pub(in crate::raft) struct Pull {
    group: GroupId,
    offer: eraftpb::Message,
    request: PieceRequest,
    /// The state that the leader pinned for this pass, known from its first piece.
    position: Option<LogPosition>,
    phase: Phase,
    /// Since the request was first sent, and since the leader was last heard.
    request_ticks: u32,
    silent_ticks: u32,
    staged_bytes: u64,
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
    /// Raft has the offer. The leader must keep its log until it hears of that.
    Installing,
    Failed,
}

impl Pull {
    pub fn start(group: GroupId, offer: eraftpb::Message, io: &mut Io) -> Pull {
        let request = PieceRequest { number: 0, since: None, after: None };
        let (position, request_ticks, silent_ticks, staged_bytes) = Default::default();
        let phase = Phase::Asking;
        let mut pull = Pull {
            group,
            offer,
            request,
            position,
            phase,
            request_ticks,
            silent_ticks,
            staged_bytes,
            space: None,
            lacks_room: false,
        };
        pull.ask(io);
        pull
    }

    fn leader(&self) -> NodeId {
        node_of(self.offer.from)
    }

    fn ask(&mut self, io: &mut Io) {
        (self.request.number, self.request_ticks, self.phase) = (io.number(), 0, Phase::Asking);
        self.repeat(io);
    }

    fn repeat(&self, io: &mut Io) {
        SnapshotMessage::Pull(self.request.clone()).send(self.group, self.leader(), io);
    }

    pub fn hear(&mut self, heartbeat: &eraftpb::Message) {
        if (heartbeat.from, heartbeat.term) == (self.offer.from, self.offer.term) {
            self.silent_ticks = 0;
        }
    }

    pub fn is_installing(&self) -> bool {
        self.phase == Phase::Installing
    }

    /// Returns whether the pull is still worth going on with.
    pub fn tick(&mut self, term: u64, io: &mut Io) -> bool {
        self.request_ticks += 1;
        self.silent_ticks += 1;
        let is_hopeless = self.silent_ticks > SILENT_TICKS_MAX
            || self.request_ticks > PIECE_TICKS_MAX
            || term > self.offer.term;
        if self.phase == Phase::Failed || (self.phase == Phase::Asking && is_hopeless) {
            io.note(Note::SnapshotAbandoned, self.group);
            return false;
        }
        if !is_hopeless && self.request_ticks.is_multiple_of(REPEAT_TICKS) {
            self.repeat(io);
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
        if from != self.leader() || self.phase != Phase::Asking {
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
        if self.lacks_room || is_other_state || position.term > self.offer.term {
            self.phase = Phase::Failed;
            return None;
        }
        self.phase = Phase::Writing { next, outrun };
        self.staged_bytes += piece_bytes;
        let first = self.request.since.is_none() && self.request.after.is_none();
        Some(Stage { first, rows, removed })
    }

    /// Returns the offer for Raft once the last piece is written.
    pub fn written(&mut self, space: Option<DiskSpace>, io: &mut Io) -> Option<eraftpb::Message> {
        self.space = space;
        let Phase::Writing { next, outrun } = std::mem::replace(&mut self.phase, Phase::Installing)
        else {
            unreachable!("a piece was being written")
        };
        if next.is_none() && !outrun {
            let position = self.position.expect("a piece was received");
            let voters = io.config.map.replicas(self.group);
            let mut offer = self.offer.clone();
            offer.set_snapshot(snapshot_at(position, voters, io.config.node));
            return Some(offer);
        }
        if next.is_none() {
            self.request.since = self.position.take();
        }
        self.request.after = next;
        self.ask(io);
        None
    }
}
