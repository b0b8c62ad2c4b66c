//! What a guest can do to a key-value store of its service. Each operation is atomic.
//!
//! Operations are stored in logs, and replies in receipts, by position.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call::job::{JobCall, JobReply};
use crate::text::quote;
use crate::{Code, Problem, Size};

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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyValueReply {
    Done,
    Values(Vec<Option<Bytes>>),
    Flag(bool),
    Keys { keys: Vec<String>, cursor: Option<String> },
    Counter(i64),
    Job(Box<JobReply>),
}

/// An item of `S/stores/{store}/entries`, and a line of an export. It has its value in one of two forms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub key: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<String>,
    /// For bytes that are not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value_base64: Option<String>,
}

impl Entry {
    pub fn new(key: String, bytes: &[u8]) -> Entry {
        let value = str::from_utf8(bytes).ok().map(String::from);
        Entry { key, value_base64: value.is_none().then(|| BASE64_STANDARD.encode(bytes)), value }
    }

    pub fn pair(&self) -> Result<(String, Bytes), Problem> {
        let value = match (&self.value, &self.value_base64) {
            (Some(text), None) => Ok(text.clone().into_bytes()),
            (None, Some(code)) => {
                BASE64_STANDARD.decode(code).or(Err("has a value_base64 that is not Base64"))
            }
            _ => Err("needs either a value or a value_base64"),
        };
        let invalid =
            |fault| Code::InvalidRequest.because(format!("the key {} {fault}", quote(&self.key)));
        Ok((self.key.clone(), value.map_err(invalid)?.into()))
    }
}

impl KeyValueCall {
    pub fn validate(&self) -> Result<(), Problem> {
        let entries: Vec<(&str, usize)> = match &self.op {
            KeyValueOp::Open => Vec::new(),
            KeyValueOp::Job(_) => return Err(Code::InvalidRequest.because("no store has jobs")),
            KeyValueOp::Keys { cursor } => cursor.iter().map(|it| (it.as_str(), 0)).collect(),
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
        };
        if entries.len() > OPERATION_KEYS_MAX {
            let count = entries.len();
            let detail =
                format!("one operation takes up to {OPERATION_KEYS_MAX} keys, not {count}");
            return Err(Code::InvalidRequest.because(detail));
        }
        if let Some((key, _)) = entries.iter().find(|(key, _)| key.len() > KEY_BYTES_MAX) {
            let detail = format!("the key {} is over {KEY_BYTES_MAX} bytes long", quote(key));
            return Err(Code::InvalidRequest.because(detail));
        }
        if entries.iter().map(|(key, bytes)| key.len() + bytes).sum::<usize>() > OPERATION_BYTES_MAX
        {
            let limit = Size(OPERATION_BYTES_MAX as u64);
            let detail = format!("the keys and values of one operation are over {limit}");
            return Err(Code::BodyTooLarge.because(detail));
        }
        Ok(())
    }
}
