//! To the holder of a route lease, a sublease or a claim.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_model::tenant::Ownership;
use torpor_model::{Digest, Generation, Instant, Name, ServiceId};
use torpor_state::map::GroupId;
use torpor_state::{GroupTime, Route};

use super::Lane;
use crate::shard::lease::Claim;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseMessage {
    /// `asked` is the holder's own stamp, returned. The group's clock had not passed `time` by then.
    Grant { group: GroupId, asked: Instant, index: u64, time: GroupTime },
    /// The claims that were still alive when the receiver's renewal came. `asked` is its own stamp.
    ClaimsRenewed { claims: Vec<Claim>, asked: Instant },
    /// With the number of the service's epoch at the sublease holder.
    Sublease(ServiceId, u64, SubleaseMessage),
    /// Gets `NotBegun`, if the receiver's log of `successor` has had no entry yet.
    AskBegun { successor: GroupId, asked: Instant },
    /// `asked` is the receiver's own stamp, returned.
    NotBegun { successor: GroupId, asked: Instant },
    /// Gets `LetGo`, if no change in `successor` need wait for the receiver's lease on its parent.
    AskLetGo { successor: GroupId },
    /// Gets `GoOn`, if the receiver votes in `shard`, whose ancestor has calls in flight at the sender.
    AskGoOn { shard: GroupId, asked: Instant },
    /// `asked` is the receiver's own stamp, returned.
    GoOn { shard: GroupId, asked: Instant },
    /// Goes ahead of each renewal of a lease that lingers: the tenants that were lately deleted, each with its next owner.
    Deleted(Vec<(Name, Ownership)>),
    /// Gets `Extension`, if the receiver votes in `shard` and gets no renewals from its leader either.
    AskExtension { shard: GroupId, asked: Instant },
    /// `asked` is the receiver's own stamp, returned.
    Extension { shard: GroupId, asked: Instant },
}

impl LeaseMessage {
    pub(super) fn lane(&self) -> Lane {
        match self {
            Self::Sublease(_, _, SubleaseMessage::Grant { record: Some(_), .. }) => Lane::Log,
            _ => Lane::Control,
        }
    }
}

/// Between a sublease holder and a replica. The sublease holder will start no generation below a `floor`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubleaseMessage {
    /// The sublease holder has the record of `known`.
    Renew {
        floor: Generation,
        known: Generation,
        /// Its calls may yet fetch any part of these, so the replica keeps them.
        listings: BTreeSet<Digest>,
    },
    Confirm {
        floor: Generation,
    },
    /// `until` is on the receiver's clock.
    Grant {
        generation: Generation,
        record: Option<Arc<Route>>,
        until: Instant,
    },
    /// The epoch is over, so no change need wait for its sublease.
    End,
    /// The tenant is suspended. Calls in flight may go on until then, on the receiver's clock.
    Prolong {
        until: Instant,
    },
    /// This replica cannot renew it, so another should be asked at once.
    Declined,
}
