//! The bodies of `POST /v1/cluster/recover`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Name;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoverBody {
    /// The code of a plan that was shown before. Without it, nothing is changed.
    pub confirm: Option<String>,
    /// That plan's notice. A confirmation needs it.
    pub notice: Option<SignedNotice>,
    /// Without it, a shard of which no replica has anything is left as it is.
    pub without_survivor: Option<Refill>,
    /// The operator's clock, as a second opinion on those of the survivors.
    pub unix_ms: Option<u64>,
    /// The node is a copy of one that is shut out, and goes on alone so that it can be read. Its notice needs no signature.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub to_read: bool,
}

/// The notice of a recovery as it is signed: its bytes, in hex. Only nodes read them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeText(String);

impl NoticeText {
    pub fn of(bytes: &[u8]) -> NoticeText {
        NoticeText(hex::encode(bytes))
    }

    pub fn bytes(&self) -> Option<Vec<u8>> {
        hex::decode(&self.0).ok()
    }
}

impl fmt::Display for NoticeText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedNotice {
    pub notice: NoticeText,
    /// By the cluster's authorities, in hex.
    pub signatures: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refill {
    Empty,
    Backup,
}

/// What a recovery would do, or has done.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    pub code: String,
    pub done: bool,
    /// What the operator signs, to shut out all but those that answered. None if there is nothing to do.
    pub notice: Option<NoticeText>,
    /// Another recovery has shut out those that answered.
    pub shut_out: bool,
    /// The members that take part. Any other node that runs may belong to a quorum that they do not know.
    pub answered: Vec<Name>,
    /// The members that did not answer.
    pub silent: Vec<Name>,
    /// The former members.
    pub removed: Vec<Name>,
    /// The groups that cannot get a quorum without those.
    pub groups: Vec<LostGroup>,
    /// Components that survivors named, and of which no copy was left. Known only once it is done.
    pub components_lost: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostGroup {
    pub group: u32,
    pub root: bool,
    /// Its share of all services, tenants and keys.
    pub permille: u16,
    pub replicas: Vec<LostReplica>,
    pub source: Source,
    /// The member on which it goes on.
    pub node: Name,
    /// False only where every quorum that the group ever had includes a whole disk that answered.
    pub may_lose: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostReplica {
    pub name: Name,
    pub disk: Disk,
    /// The last entry of its log.
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    Silent,
    Empty,
    Old,
    Unwitnessed,
    Whole,
}

/// What a group goes on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// The most advanced replica that answered.
    Survivor,
    /// The root has no state but the map, which every member has.
    Map,
    Empty,
    /// It waits for `torpor node seed`, and then for another recovery.
    Backup,
    /// It is left as it is.
    Nothing,
}
