//! Between the replicas of one group.

use serde::{Deserialize, Serialize};
use torpor_state::disk::LogPosition;

use super::{Lane, RaftMessage};
use crate::raft::SnapshotMessage;

/// A message for one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupMessage {
    Raft(RaftMessage),
    /// `silent` until the sender is cleared to take part again. The receiver enters the term `fence`.
    RollCall {
        silent: bool,
        fence: u64,
    },
    Present(Present),
    /// The leader has committed this entry without the receiver.
    Vouch(LogPosition),
    Snapshot(SnapshotMessage),
    /// The leader cannot reach another shard's, so the receiver is to try its orders too.
    StepIn,
}

impl GroupMessage {
    pub(super) fn lane(&self) -> Lane {
        match self {
            Self::Raft(message) if message.concerns_entries() => Lane::Log,
            Self::Snapshot(SnapshotMessage::Pull(_)) => Lane::Control,
            Self::Snapshot(_) => Lane::Log,
            _ => Lane::Control,
        }
    }
}

/// A replica's answer to a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Present {
    /// The last that it has made durable.
    pub term: u64,
    pub log: LogPosition,
    pub lost: bool,
}
