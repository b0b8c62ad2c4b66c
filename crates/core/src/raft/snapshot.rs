//! Catching up a follower that is behind the start of its leader's log.
//!
//! Raft only offers a snapshot. The follower pulls the rows piece by piece, each once the last is on
//! its disk, so neither side holds more than a piece. Raft gets the offer when all rows are staged.
//!
//! A piece is sent again only once it is known to be lost, so a slow link costs only its own time. If
//! more is written during a pass over the rows than the leader's log may hold, another pass sends only
//! the rows that have changed. So the passes get shorter, as long as the link is faster than the writes.
//!
//! The rows are committed, so no election spoils them. A pull goes on from its *source*, the leader that first offered
//! it, and ends with the offer of whichever node leads by then.

mod offers;
mod pull;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_state::disk::{Changes, LogPosition};
use torpor_state::map::{GroupId, NodeId};

pub(super) use self::offers::Offers;
pub(super) use self::pull::Pull;
use crate::io::Io;
use crate::wire::{GroupMessage, Message};

/// After this long without a word from the other side, either gives up.
const SILENT_TICKS_MAX: u32 = 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceRequest {
    /// Rises with each request of one incarnation.
    pub number: u64,
    /// The state that the last pass staged.
    pub since: Option<LogPosition>,
    /// None starts a pass.
    pub after: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotMessage {
    /// The follower repeats its latest request until it makes the next, which shows that it is still there.
    Pull(PieceRequest),
    /// `outrun` if the leader's log will not lead on from this state.
    Piece { request: PieceRequest, changes: Changes, outrun: bool },
    /// Answers a repeat. It follows the piece on its lane, so it comes first only if that was lost.
    Sent { number: u64 },
    /// The sender has offered nothing, or no longer has the state that the request is about.
    Refused { number: u64 },
    /// To a leader that is not the source, so that it keeps its log: the state of this pass, and its bytes so far.
    Elsewhere { position: LogPosition, bytes: u64 },
}

impl SnapshotMessage {
    pub(super) fn send(self, group: GroupId, to: NodeId, io: &mut Io) {
        io.send(to, Message::Group(GroupMessage::Snapshot(self), group));
    }
}
