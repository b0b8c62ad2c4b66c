//! What publishers, relays and entries say to each other. Any of it may be lost.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_model::{Instant, Name, Problem};
use torpor_state::Token;
use torpor_state::map::{GroupId, RecoveryEpoch};

use super::{Publish, Topic};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelMessage {
    /// Its fence is on the leader's clock.
    Publish { group: GroupId, publish: Arc<Publish>, fence: Instant },
    /// To how many sockets it went.
    Published { token: Token, result: Result<u64, Problem> },
    /// An entry's sessions have rising numbers.
    FromEntry { group: GroupId, session: u64, message: FromEntry },
    /// `sequence` counts from 0 in each session. `cursor` holds once the entry has acted on the message.
    FromRelay { session: u64, sequence: u64, cursor: Cursor, message: FromRelay },
    /// A hint that the sender does not have this session.
    Unknown { group: GroupId, session: u64 },
    /// A hint that the sender leads, and is about to publish.
    Leads { group: GroupId, term: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromEntry {
    /// It is the session's change 0.
    Join {
        cursor: Option<Cursor>,
        topics: Vec<Topic>,
    },
    /// Each topic with whether it is wanted. With none, it only renews the session.
    Change {
        number: u64,
        topics: Vec<(Topic, bool)>,
        /// The answer is to show that the entry has missed nothing so far, which only a present leader can know.
        needs_quorum: bool,
    },
    Confirm {
        serial: u64,
        sockets: u64,
    },
    /// It has no socket left in this shard.
    Leave,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromRelay {
    /// Answers a change. `missed` matters only to topics that the entry had before. For `refused` there is no room.
    Accepted { missed: Vec<Topic>, refused: Vec<Topic> },
    /// Its serial is the cursor's. `valid_until` is on the entry's clock.
    Deliver { publish: Arc<Publish>, valid_until: Instant },
    /// The service, or else the tenant, may have been deleted or suspended.
    Recheck { tenant: Name, service: Option<Name> },
    /// Only the cursor is news.
    Raised,
}

/// How far an entry has had, or been told of, all publishes to its topics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub(super) recovery_epoch: RecoveryEpoch,
    pub(crate) group: GroupId,
    pub(super) term: u64,
    /// Counts the term's publishes.
    pub(super) serial: u64,
    pub(super) epoch: u64,
}
