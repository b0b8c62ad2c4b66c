//! What two nodes say of the bodies between them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::Name;

use crate::event::RequestId;
use crate::wire::Lane;

/// Names a body among those that one node sends to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum BodyId {
    Request(RequestId),
    /// A request that its holder sends back.
    Returned(RequestId),
    Response(RequestId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BodyMessage {
    // From the sender.
    Piece(Piece),
    /// No message will follow for this body.
    Dropped(BodyId),
    /// So many bytes have gone into the lane before this.
    Mark(u64),

    // From the receiver.
    Arrived(BodyId),
    /// It has no room for the body, or has forgotten it.
    Refused(BodyId),
    /// It has had this mark, which is credit for a window beyond it.
    Passed(u64),
}

/// Any piece of a body may be the first to arrive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub body: BodyId,
    pub body_bytes: usize,
    /// Whose memory a request takes. A response is counted once it is whole.
    pub tenant: Option<Name>,
    /// No call needs the body for longer.
    pub keep_for: Duration,
    /// From 1 on.
    pub number: u64,
    pub bytes: Bytes,
}

impl BodyMessage {
    pub(crate) fn lane(&self) -> Lane {
        match self {
            Self::Piece(_) | Self::Dropped(_) | Self::Mark(_) => Lane::Bodies,
            Self::Arrived(_) | Self::Refused(_) | Self::Passed(_) => Lane::Calls,
        }
    }
}
