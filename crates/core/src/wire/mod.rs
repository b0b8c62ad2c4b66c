//! What nodes say to each other. Each protocol has its messages in a file here, and its handler in
//! `node/receive/`.

mod call;
mod codec;
mod group;
mod leader;
mod lease;
mod membership;
pub(crate) mod raft;
mod recovery;
mod rpc;
#[cfg(test)]
mod samples;
mod telemetry;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::{Instant, limits};
use torpor_state::Incarnation;
use torpor_state::map::{GroupId, RecoveryEpoch};

pub use self::call::{CallMessage, CallTiming};
pub use self::codec::{VERSION, WireError, decode, encode, encode_apart};
pub use self::group::{GroupMessage, Present};
pub use self::leader::{LeaderMessage, SuccessorReport};
pub use self::lease::{LeaseMessage, SubleaseMessage};
pub use self::membership::{Load, MembershipMessage, PeerStatus, Relayed};
pub use self::raft::RaftMessage;
pub(crate) use self::raft::conf_state;
pub use self::recovery::RecoveryMessage;
pub use self::rpc::{Attempt, Growth, Guard, Op, Rpc, RpcId, RpcMessage};
pub use self::telemetry::TelemetryMessage;
pub use crate::call::{BodyId, BodyMessage};
pub use crate::channels::ChannelMessage;
pub use crate::raft::{PieceRequest, SnapshotMessage};

/// An envelope is closed once it holds this much.
pub(crate) const ENVELOPE_BYTES_FULL: usize = 1 << 20;

/// No encoded envelope is longer: one that is almost full, and then the largest message.
pub const ENVELOPE_BYTES_MAX: usize = 2 * limits::BODY_BYTES_MAX;

/// Each lane is a connection of its own, so that bulk never delays a heartbeat or a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Heartbeats, votes and leases: small, and never to be starved.
    Control,
    Calls,
    /// Log entries, requests to leaders, and snapshots.
    Log,
    /// Pieces of large bodies, which would hold up small calls. The core bounds them, and a driver drops none.
    Bodies,
}

/// The largest body in `Lane::Calls`. Sending it takes a few times as long as sending none.
pub const SMALL_BODY_BYTES_MAX: usize = 16 << 10;

impl Lane {
    pub const ALL: [Lane; 4] = [Lane::Control, Lane::Calls, Lane::Log, Lane::Bodies];
}

pub(crate) fn is_large(body: &Bytes) -> bool {
    body.len() > SMALL_BODY_BYTES_MAX
}

/// A reading of one incarnation's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub incarnation: Incarnation,
    pub at: Instant,
}

/// What one node knows of another's clock: it read `stamp` at least `age` ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockBound {
    pub stamp: Instant,
    pub age: Duration,
}

impl ClockBound {
    /// It reads no less now, unless it has stood still.
    pub fn reached(self) -> Instant {
        self.stamp + self.age
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub sent: Stamp,
    /// Of the newest map that the sender knows.
    pub recovery_epoch: RecoveryEpoch,
    /// The latest stamp that the sender has had from the receiver.
    pub echo: Option<Stamp>,
    /// The incarnation of the receiver for which the messages are meant.
    pub to: Option<Incarnation>,
    /// On the clock of that incarnation.
    pub bound: Option<ClockBound>,
    pub lane: Lane,
    /// Rises with each envelope from one incarnation to one peer on that lane.
    pub sequence: u64,
    /// The sender wants the receiver's status at once.
    pub hails: bool,
    /// The sender's, so that each result tells its entry.
    pub load: Load,
    pub messages: Vec<Message>,
}

/// One variant for each protocol. Its own enum comes first, since the two tags are a message's *kind*.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Membership(MembershipMessage),
    Group(GroupMessage, GroupId),
    Leader(LeaderMessage, GroupId),
    Rpc(RpcMessage),
    Call(CallMessage),
    Lease(LeaseMessage),
    Recovery(RecoveryMessage),
    Telemetry(TelemetryMessage),
    Channel(ChannelMessage),
}

macro_rules! from_protocols {
    ($($variant:ident($protocol:ty),)*) => {$(
        impl From<$protocol> for Message {
            fn from(message: $protocol) -> Message {
                Message::$variant(message)
            }
        }
    )*};
}

from_protocols! {
    Channel(ChannelMessage),
    Membership(MembershipMessage),
    Rpc(RpcMessage),
    Call(CallMessage),
    Lease(LeaseMessage),
    Recovery(RecoveryMessage),
    Telemetry(TelemetryMessage),
}

impl Message {
    /// Whether the node's status, or a group that does not get it, may depend on it.
    pub(crate) fn concerns_whole_node(&self) -> bool {
        !matches!(
            self,
            Message::Call(_)
                | Message::Rpc(_)
                | Message::Channel(_)
                | Message::Group(..)
                | Message::Leader(..)
                | Message::Membership(
                    MembershipMessage::CheckClock
                        | MembershipMessage::ClockChecked
                        | MembershipMessage::RelayTo(..)
                        | MembershipMessage::RelayedFrom(..)
                )
        )
    }

    pub(crate) fn lane(&self) -> Lane {
        match self {
            Message::Membership(message) => message.lane(),
            Message::Group(message, _) => message.lane(),
            Message::Leader(message, _) => message.lane(),
            Message::Call(message) => message.lane(),
            Message::Lease(message) => message.lane(),
            Message::Recovery(message) => message.lane(),
            Message::Rpc(_) | Message::Channel(_) | Message::Telemetry(_) => Lane::Log,
        }
    }
}
