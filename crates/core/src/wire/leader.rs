//! To a group's leader, from any node.

use serde::{Deserialize, Serialize};
use torpor_model::Instant;
use torpor_state::Token;
use torpor_state::map::GroupId;

use super::{Attempt, Lane, Rpc};
use crate::shard::lease::Claim;

/// A message that only a leader heeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaderMessage {
    Rpc(Box<Rpc>),
    /// Its answer has yet to come.
    Inquire(Attempt),
    /// Also confirms `applied`.
    RenewLease {
        asked: Instant,
        applied: u64,
    },
    /// The sender will start no generation that an entry up to `applied` replaced.
    Confirm {
        applied: u64,
    },
    RenewClaims {
        claims: Vec<Claim>,
        asked: Instant,
    },
    /// Renews the lease of `ancestor`, which was handed over, for the calls that still run under it.
    RenewLingering {
        ancestor: GroupId,
        asked: Instant,
    },
    Successor(SuccessorReport),
    /// The sender's incarnation will start no call again. That it knows of `term` shows that no later
    /// incarnation has a lease from an earlier leader.
    GiveBack {
        term: u64,
    },
    /// A later fence for a key's claim or result, which may still be on its way on a slower lane.
    Refence {
        token: Token,
        valid_until: Instant,
    },
    /// Answers `AskLetGo`.
    LetGo,
}

impl LeaderMessage {
    pub(super) fn lane(&self) -> Lane {
        match self {
            Self::Rpc(_) | Self::Inquire(_) => Lane::Log,
            _ => Lane::Control,
        }
    }
}

/// How far a future replica of a successor has come. Only one whose disk counts as whole says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuccessorReport {
    pub attempt: GroupId,
    pub applied: u64,
    /// Components that its node has yet to fetch.
    pub wanted: u64,
    /// Beside those, the group may name code of which it can get no whole copy.
    pub has_lost_code: bool,
    /// Its store is still copying rows to the successors of a split, or its disk is still being read back.
    pub copying: bool,
    /// It hears every node that the move needs, as its leader may not.
    pub hears_move: bool,
}
