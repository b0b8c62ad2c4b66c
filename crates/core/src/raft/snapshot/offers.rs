//! The side of a snapshot's source, and of its leader.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_state::disk::{Changes, LogPosition, Read};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::size_of;

use super::{PieceRequest, SILENT_TICKS_MAX, SnapshotMessage};
use crate::event::Effect;
use crate::io::{Io, Reader};

/// Heartbeats wait behind a piece in the machine's uplink. While they are so late, pieces are halved in each tick.
const LATENESS_MAX: Duration = Duration::from_millis(20);
const HALVINGS_MAX: u32 = 3;
/// One halving is undone after so many ticks without that.
const TIMELY_TICKS: u32 = 4;

/// Each lasts until its follower is silent, or has also worked through the log after its snapshot.
#[derive(Default)]
pub(in crate::raft) struct Offers(BTreeMap<NodeId, Offer>);

struct Offer {
    silent_ticks: u32,
    /// The follower will need no entry up to this one.
    covered: u64,
    /// Of the latest request, and whether its piece is on its way.
    number: u64,
    is_sent: bool,
    /// Since this pass began: what was proposed, and what the follower was sent. The latter is zero after its last piece.
    proposed_bytes: usize,
    sent_bytes: usize,
    /// The state of this pass, if another node is the source.
    elsewhere: Option<LogPosition>,
    /// Until its pieces have their full size again.
    shrunk_ticks: u32,
}

impl Offers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, follower: NodeId) -> bool {
        self.0.contains_key(&follower)
    }

    /// For each follower, the last entry that it will not need.
    pub fn covered(&self) -> impl Iterator<Item = u64> {
        self.0.values().map(|offer| offer.covered)
    }

    pub fn count_proposal(&mut self, entries: &[bytes::Bytes]) {
        for offer in self.0.values_mut() {
            offer.proposed_bytes += entries.iter().map(|entry| entry.len()).sum::<usize>();
        }
    }

    /// For each follower, how much more may be proposed if its next pass is to be at most 3/8 of this one, and `slack`.
    pub fn allowances(&self, slack: usize) -> impl Iterator<Item = (NodeId, usize)> {
        let left =
            move |it: &Offer| (slack + it.sent_bytes / 8 * 3).saturating_sub(it.proposed_bytes);
        self.0.iter().map(move |(follower, offer)| (*follower, left(offer)))
    }

    fn hear(&mut self, follower: NodeId, applied: u64) -> &mut Offer {
        let new = Offer {
            silent_ticks: 0,
            covered: applied,
            number: 0,
            is_sent: false,
            proposed_bytes: 0,
            sent_bytes: 0,
            elsewhere: None,
            shrunk_ticks: 0,
        };
        let offer = self.0.entry(follower).or_insert(new);
        offer.silent_ticks = 0;
        offer
    }

    pub fn make(&mut self, follower: NodeId, applied: u64) {
        self.hear(follower, applied);
    }

    /// The follower has the log up to `matched`, and is still far behind.
    pub fn prolong(&mut self, follower: NodeId, matched: u64) {
        let offer = self.hear(follower, matched);
        offer.covered = offer.covered.max(matched);
    }

    /// The follower has so many `bytes` of the state at `position` from an earlier leader.
    pub fn follow(&mut self, follower: NodeId, position: LogPosition, bytes: u64) {
        let Some(offer) = self.0.get_mut(&follower) else { return };
        if offer.elsewhere.replace(position) != Some(position) {
            (offer.covered, offer.proposed_bytes) = (offer.covered.max(position.index), 0);
        }
        (offer.sent_bytes, offer.silent_ticks) = (bytes as usize, 0);
    }

    /// A new incarnation numbers its requests anew.
    pub fn forget(&mut self, follower: NodeId) {
        self.0.entry(follower).and_modify(|offer| offer.number = 0);
    }

    pub fn request(
        &mut self,
        group: GroupId,
        reader: NodeId,
        request: PieceRequest,
        applied: u64,
        io: &mut Io,
    ) {
        let offer = self.hear(reader, applied);
        let PieceRequest { number, since, after } = request.clone();
        if number > offer.number {
            (offer.number, offer.is_sent) = (number, false);
            if after.is_none() {
                (offer.covered, offer.proposed_bytes, offer.sent_bytes) = (applied, 0, 0);
            }
            let halvings = offer.shrunk_ticks.div_ceil(TIMELY_TICKS);
            let bytes_max = io.config.bounds.chunk_bytes >> halvings;
            let read = Read::Changes { group, reader, since, after, bytes_max };
            io.read(read, Reader::Snapshot { group, reader, request });
        } else if number == offer.number && offer.is_sent {
            SnapshotMessage::Sent { number }.send(group, reader, io);
        }
    }

    /// Answers a request with what was read for it, and whether that is outrun.
    pub fn answer(
        &mut self,
        group: GroupId,
        reader: NodeId,
        request: PieceRequest,
        read: Option<(Changes, bool)>,
        io: &mut Io,
    ) {
        let number = request.number;
        if let Some(offer) = self.0.get_mut(&reader) {
            offer.is_sent |= offer.number == number;
            let goes_on =
                read.as_ref().filter(|(changes, outrun)| changes.next.is_some() || *outrun);
            offer.sent_bytes = goes_on.map_or(0, |(it, _)| offer.sent_bytes + size_of(&it.rows));
        }
        let message = match read {
            Some((changes, outrun)) => SnapshotMessage::Piece { request, changes, outrun },
            None => SnapshotMessage::Refused { number },
        };
        message.send(group, reader, io);
    }

    pub fn release_all(&self, group: GroupId, io: &mut Io) {
        let release = |&reader| Effect::ReleaseSnapshot { group, reader };
        io.effects.extend(self.0.keys().map(release));
    }

    /// Releases the followers that are done or gone, and returns them.
    pub fn tick(&mut self, group: GroupId, io: &mut Io) -> Vec<NodeId> {
        let ended = self.0.extract_if(.., |_, offer| {
            offer.shrunk_ticks = match io.peers.own_lateness(io.now) > LATENESS_MAX {
                true => (offer.shrunk_ticks + TIMELY_TICKS).min(HALVINGS_MAX * TIMELY_TICKS),
                false => offer.shrunk_ticks.saturating_sub(1),
            };
            offer.silent_ticks += 1;
            offer.silent_ticks > SILENT_TICKS_MAX
        });
        let ended: Vec<_> = ended.map(|(follower, _)| follower).collect();
        io.effects.extend(ended.iter().map(|&reader| Effect::ReleaseSnapshot { group, reader }));
        ended
    }
}
