//! What a guest can do to a key-value store of its service. Each operation is atomic.
//!
//! Operations are stored in logs, and replies in receipts, by position.

mod batch;
mod json;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::batch::{Batch, BatchResult, Condition, Expiry, Write};
pub use self::json::{BatchAnswer, BatchBody, Entry};
use crate::call::job::{JobCall, JobReply};
use crate::limits::PAGE_ITEMS_MAX;
use crate::text::quote;
use crate::{Code, Problem, Size};

/// A guest reaches its stores there by HTTP.
pub const STORES_HOST: &str = "stores.self.torpor.internal";
pub const KEY_BYTES_MAX: usize = 512;
/// The keys and values of one operation together, and so also the largest value.
pub const OPERATION_BYTES_MAX: usize = 512 << 10;
pub const OPERATION_KEYS_MAX: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyValueCall {
    pub store: String,
    pub op: KeyValueOp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyValueOp {
    /// Only checks the grant. Gets `Done`.
    Open,
    /// Gets `Values`, in the order of the keys.
    Get(Vec<String>),
    /// Gets `Flag`.
    Exists(String),
    /// Gets one page of `Keys`.
    Keys { cursor: Option<String> },
    /// Gets `Done`.
    Set(Vec<(String, Bytes)>),
    /// Gets `Done`.
    Delete(Vec<String>),
    /// Gets `Counter`. A counter is stored as decimal text, and an absent one is zero.
    Increment { key: String, delta: i64 },
    /// Sets the key if it holds `expected`. Gets `Flag`, which says whether it did.
    Swap { key: String, expected: Option<Bytes>, value: Bytes },
    /// As `Increment`, for a guest whose counters have no sign. A sum below zero is a conflict.
    IncrementUnsigned { key: String, delta: u64 },
    /// Gets `Job`. It concerns no store, and only a node asks for it.
    Job(JobCall),
    /// Gets one page, `Listed`.
    List(Listing),
    /// Gets `Batch`.
    Batch(Batch),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyValueReply {
    Done,
    Values(Vec<Option<Bytes>>),
    Flag(bool),
    Keys { keys: Vec<String>, cursor: Option<String> },
    Counter(i64),
    Job(Box<JobReply>),
    Listed { items: Vec<Item>, cursor: Option<String> },
    Batch(BatchResult),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub prefix: String,
    /// The cursor of an earlier page.
    pub from: String,
    pub limit: usize,
    pub has_values: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub key: String,
    /// Empty unless its listing has values.
    pub value: Bytes,
    pub expires_unix_ms: Option<u64>,
}

impl Listing {
    /// The first page of all keys.
    pub fn all() -> Listing {
        let (prefix, from) = Default::default();
        Listing { prefix, from, limit: PAGE_ITEMS_MAX, has_values: false }
    }
}

impl KeyValueOp {
    /// Whether it reads a store. It is then sent as a query.
    pub fn is_read(&self) -> bool {
        use KeyValueOp::{Exists, Get, Keys, List};
        matches!(self, Get(_) | Exists(_) | Keys { .. } | List(_))
    }
}

impl KeyValueCall {
    pub fn validate(&self) -> Result<(), Problem> {
        check_sizes(match &self.op {
            KeyValueOp::Open => Vec::new(),
            KeyValueOp::Job(_) => return Err(Code::InvalidRequest.because("no store has jobs")),
            KeyValueOp::Keys { cursor } => cursor.iter().map(|it| (it.as_str(), 0)).collect(),
            KeyValueOp::List(Listing { prefix, from, .. }) => vec![(prefix, 0), (from, 0)],
            KeyValueOp::Get(keys) | KeyValueOp::Delete(keys) => {
                keys.iter().map(|key| (key.as_str(), 0)).collect()
            }
            KeyValueOp::Exists(key)
            | KeyValueOp::Increment { key, .. }
            | KeyValueOp::IncrementUnsigned { key, .. } => vec![(key, 0)],
            KeyValueOp::Set(pairs) => pairs.iter().map(|it| (it.0.as_str(), it.1.len())).collect(),
            KeyValueOp::Swap { key, expected, value } => {
                vec![(key, value.len().max(expected.as_ref().map_or(0, Bytes::len)))]
            }
            KeyValueOp::Batch(Batch { conditions, writes }) => {
                check_sizes(conditions.iter().map(|it| (&*it.0, it.1.value_bytes())).collect())?;
                writes.iter().try_for_each(|(_, write)| write.expiry().validate())?;
                writes.iter().map(|it| (&*it.0, it.1.value_bytes())).collect()
            }
        })
    }
}

/// Takes each key with the length of its value.
fn check_sizes(entries: Vec<(&str, usize)>) -> Result<(), Problem> {
    if entries.len() > OPERATION_KEYS_MAX {
        let count = entries.len();
        let detail = format!("one operation takes up to {OPERATION_KEYS_MAX} keys, not {count}");
        return Err(Code::InvalidRequest.because(detail));
    }
    if let Some((key, _)) = entries.iter().find(|(key, _)| key.len() > KEY_BYTES_MAX) {
        let detail = format!("the key {} is over {KEY_BYTES_MAX} bytes long", quote(key));
        return Err(Code::InvalidRequest.because(detail));
    }
    if entries.iter().map(|(key, bytes)| key.len() + bytes).sum::<usize>() > OPERATION_BYTES_MAX {
        let limit = Size(OPERATION_BYTES_MAX as u64);
        let detail = format!("the keys and values of one operation are over {limit}");
        return Err(Code::BodyTooLarge.because(detail));
    }
    Ok(())
}
