//! Catching up a follower that is behind the start of its leader's log.
//!
//! Raft only offers a snapshot. The follower pulls the rows chunk by chunk, each once the last is on
//! its disk, so neither side holds more than a chunk. Raft gets the offer when all rows are staged.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::eraftpb;

use crate::disk::{Chunk, LogPosition, Read, Stage};
use crate::event::Effect;
use crate::io::{Io, Reader};
use crate::map::{GroupId, NodeId};
use crate::note::Note;
use crate::wire::{self, GroupMessage, Message};

const RESEND_TICKS: u32 = 8;
const IDLE_TICKS_MAX: u32 = 30;

/// The follower's side.
pub(super) struct Pull {
    group: GroupId,
    offer: eraftpb::Message,
    /// The state that the leader pinned, known from the first chunk.
    position: Option<LogPosition>,
    after: Option<Bytes>,
    /// While a chunk is being written: whether it is the last.
    writing: Option<bool>,
    idle_ticks: u32,
    staged_bytes: u64,
}

impl Pull {
    pub fn start(group: GroupId, offer: eraftpb::Message, io: &mut Io) -> Pull {
        let (position, after, writing, idle_ticks, staged_bytes) = Default::default();
        let pull = Pull { group, offer, position, after, writing, idle_ticks, staged_bytes };
        pull.request(io);
        pull
    }

    fn leader(&self) -> NodeId {
        super::node_of(self.offer.from)
    }

    fn request(&self, io: &mut Io) {
        let pull = GroupMessage::Pull { after: self.after.clone() };
        io.send(self.leader(), Message::Group(self.group, pull));
    }

    /// Returns whether the pull is still worth going on with.
    pub fn tick(&mut self, term: u64, io: &mut Io) -> bool {
        if self.writing.is_some() {
            return true;
        }
        self.idle_ticks += 1;
        if self.idle_ticks > IDLE_TICKS_MAX || term > self.offer.term {
            io.note(Note::SnapshotAbandoned, self.group);
            return false;
        }
        // The first request pins a new state each time, which would outdate a chunk that is only slow.
        if self.after.is_some() && self.idle_ticks.is_multiple_of(RESEND_TICKS) {
            self.request(io);
        }
        true
    }

    /// Returns the rows to write, if this is the chunk that was asked for.
    pub fn receive(
        &mut self,
        from: NodeId,
        after: Option<Bytes>,
        chunk: Chunk,
        io: &mut Io,
    ) -> Option<Stage> {
        let expected = from == self.leader() && after == self.after && self.writing.is_none();
        // Rows that filled the disk would hold up the write that drops them.
        let lacks_room = io.disk.stops_copy(self.staged_bytes);
        if !expected || chunk.position.term > self.offer.term || lacks_room {
            return None;
        }
        if *self.position.get_or_insert(chunk.position) != chunk.position {
            // A duplicate of the first request made the leader pin a newer state.
            (self.position, self.after) = (None, None);
            self.request(io);
            return None;
        }
        self.after = chunk.rows.last().map(|row| row.key.clone());
        (self.writing, self.idle_ticks) = (Some(chunk.last), 0);
        self.staged_bytes += wire::size_of(&chunk.rows) as u64;
        Some(Stage { first: after.is_none(), rows: chunk.rows })
    }

    /// Returns the offer for Raft once the last chunk is written.
    pub fn written(&mut self, io: &mut Io) -> Option<eraftpb::Message> {
        if !self.writing.take().expect("a chunk was being written") {
            self.request(io);
            return None;
        }
        let position = self.position.expect("a chunk was received");
        let mut offer = std::mem::take(&mut self.offer);
        offer
            .set_snapshot(position.to_snapshot(io.config.map.replicas(self.group), io.config.node));
        Some(offer)
    }
}

/// The leader's side: for how many ticks each follower with an offer has been quiet.
#[derive(Default)]
pub(super) struct Offers {
    idle_ticks: BTreeMap<NodeId, u32>,
}

impl Offers {
    pub fn is_empty(&self) -> bool {
        self.idle_ticks.is_empty()
    }

    pub fn touch(&mut self, follower: NodeId) {
        self.idle_ticks.insert(follower, 0);
    }

    /// The follower is still working through the log that follows its snapshot, if it had one.
    pub fn prolong(&mut self, follower: NodeId) {
        self.idle_ticks.entry(follower).and_modify(|ticks| *ticks = 0);
    }

    pub fn read(&mut self, group: GroupId, reader: NodeId, after: Option<Bytes>, io: &mut Io) {
        self.touch(reader);
        let bytes_max = io.config.bounds.chunk_bytes;
        let read = Read::Snapshot { group, reader, after: after.clone(), bytes_max };
        io.read(read, Reader::Snapshot { group, reader, after });
    }

    pub fn release_all(&self, group: GroupId, io: &mut Io) {
        let release = |&reader| Effect::ReleaseSnapshot { group, reader };
        io.effects.extend(self.idle_ticks.keys().map(release));
    }

    /// Releases the followers that are done or gone, and returns them.
    pub fn tick(&mut self, group: GroupId, io: &mut Io) -> Vec<NodeId> {
        let ended = self.idle_ticks.extract_if(.., |_, ticks| {
            *ticks += 1;
            *ticks > IDLE_TICKS_MAX
        });
        let ended: Vec<_> = ended.map(|(follower, _)| follower).collect();
        io.effects.extend(ended.iter().map(|&reader| Effect::ReleaseSnapshot { group, reader }));
        ended
    }
}
