//! Requests to a group's leader, and its answers.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::Instant;
use torpor_state::map::{Hash, NodeId, RecoveryEpoch};
use torpor_state::{CallRecord, Command, Incarnation, Point, Query, ShardResponse, Token};

/// From a leader. What it is sent is a [`LeaderMessage`](super::LeaderMessage).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RpcMessage {
    Answer {
        rpc: RpcId,
        term: u64,
        found: ShardResponse,
        /// The last entry that the leader has applied.
        at: Point,
    },
    /// The leader does not have this attempt: it was lost, dropped, or answered before this.
    Missing(Attempt),
    /// An answer that leaves out of the key's `record` the success which the request has carried.
    Recorded { rpc: RpcId, term: u64, record: CallRecord, at: Point },
    /// A hint, for a node that was told of this claim while it was open.
    ClaimEnded(Token),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RpcId(pub u64);

/// One sending of an RPC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub id: RpcId,
    pub term: u64,
    pub number: u32,
}

/// A request to the leader of one term. Its instants are on that leader's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rpc {
    pub id: RpcId,
    pub term: u64,
    /// A caller that has missed a recovery may act on what old replicas told it.
    pub recovery_epoch: RecoveryEpoch,
    /// The caller has given up by then.
    pub expires: Instant,
    pub op: Op,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "an ask is boxed as a whole")]
pub enum Op {
    Query(Query),
    Command(Command, Guard),
}

/// What the leader checks before it proposes a command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Guard {
    None,
    /// The incarnations that synced some code must still be a quorum of the replicas.
    Synced(Vec<(NodeId, Incarnation)>),
    /// A claim, a result or a write counts only until the first lease of its activation ends.
    Fence(Instant),
    /// The same for a result whose activation may still act. If that is late, its claim must run out
    /// before anybody says `lease_lost`.
    FenceWhileActing(Instant),
    /// Nothing, but the command may wait for up to [`Guard::PATIENCE`] to share its commit.
    Patient,
    /// The other guard. The leader logs the premise with the command.
    Given(Box<(torpor_state::Premise, Guard)>),
    /// A fence, with word for a leader that holds the command to a quota on storage.
    FenceAnd(Instant, Growth),
}

/// What only its sender knows of the room that a command needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Growth {
    /// A write that may be tried with no room to grow. If it is rejected for a quota, another follows.
    MayBeNone,
    /// A claim whose tentative run has ended, with an outcome of so many bytes.
    Outcome(u64),
    /// A claim whose guest waits to act, and may then write and answer with so many.
    Limit { write_bytes: u64, outcome_bytes: u64 },
    /// A claim that reserves so many, and that its guest can go on without.
    Early(u64),
}

impl Growth {
    pub(crate) fn bytes(self) -> u64 {
        match self {
            Growth::MayBeNone => 0,
            Growth::Outcome(bytes) | Growth::Early(bytes) => bytes,
            Growth::Limit { write_bytes, outcome_bytes } => write_bytes + outcome_bytes,
        }
    }
}

impl Guard {
    pub(crate) const PATIENCE: Duration = Duration::from_secs(1);

    pub(crate) fn fence(&self) -> Option<Instant> {
        match self {
            Guard::Fence(fence) | Guard::FenceWhileActing(fence) | Guard::FenceAnd(fence, _) => {
                Some(*fence)
            }
            Guard::Given(given) => given.1.fence(),
            Guard::None | Guard::Synced(_) | Guard::Patient => None,
        }
    }
}

impl Op {
    pub(crate) fn is_patient(&self) -> bool {
        matches!(self, Op::Command(_, Guard::Patient))
    }

    pub(crate) fn growth(&self) -> Option<Growth> {
        if let Op::Command(_, Guard::FenceAnd(_, growth)) = self { Some(*growth) } else { None }
    }

    pub(crate) fn home(&self) -> Option<Hash> {
        match self {
            Op::Query(query) => query.home(),
            Op::Command(command, _) => command.describe().home.hash(),
        }
    }
}
