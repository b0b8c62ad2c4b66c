//! Entries and batches as the control API, guests' requests and exports spell them.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Batch, BatchResult, Condition, Expiry, Write};
use crate::text::quote;
use crate::{Code, Problem};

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
    /// Only in a write.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ttl_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_unix_ms: Option<u64>,
}

/// The body of `POST S/stores/{store}/batch`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchBody {
    #[serde(default)]
    conditions: Vec<ConditionBody>,
    #[serde(default)]
    writes: Vec<WriteBody>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ConditionBody {
    key: String,
    exists: Option<bool>,
    value: Option<String>,
    value_base64: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
enum WriteBody {
    Set(Entry),
    Delete {
        key: String,
    },
    Increment {
        key: String,
        delta: Option<Delta>,
        ttl_ms: Option<u64>,
        expires_unix_ms: Option<u64>,
    },
    Expire {
        key: String,
        ttl_ms: Option<u64>,
        expires_unix_ms: Option<u64>,
    },
}

/// Not every language has numbers of 64 bits.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "a delta is an integer of 64 bits, or its decimal text")]
enum Delta {
    Number(i64),
    Text(String),
}

/// The answer to a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchAnswer {
    pub committed: bool,
    /// The places of the conditions that do not hold.
    pub failed: Vec<usize>,
    /// The sum of each increment, in decimal.
    pub counters: Vec<String>,
}

fn invalid(key: &str, fault: &str) -> Problem {
    Code::InvalidRequest.because(format!("the key {} {fault}", quote(key)))
}

fn value_of(key: &str, text: Option<&str>, code: Option<&str>) -> Result<Bytes, Problem> {
    let value = match (text, code) {
        (Some(text), None) => Ok(text.as_bytes().to_vec()),
        (None, Some(code)) => {
            BASE64_STANDARD.decode(code).or(Err("has a value_base64 that is not Base64"))
        }
        _ => Err("needs either a value or a value_base64"),
    };
    value.map(Bytes::from).map_err(|fault| invalid(key, fault))
}

impl Entry {
    pub fn new(key: String, bytes: &[u8]) -> Entry {
        let value = str::from_utf8(bytes).ok().map(String::from);
        let value_base64 = value.is_none().then(|| BASE64_STANDARD.encode(bytes));
        Entry { key, value, value_base64, ttl_ms: None, expires_unix_ms: None }
    }

    pub fn write(&self) -> Result<(String, Write), Problem> {
        let value = value_of(&self.key, self.value.as_deref(), self.value_base64.as_deref())?;
        Ok((self.key.clone(), Write::Set(value, Expiry::of(self.ttl_ms, self.expires_unix_ms)?)))
    }
}

impl BatchBody {
    pub fn batch(self) -> Result<Batch, Problem> {
        let conditions = self.conditions.into_iter().map(ConditionBody::condition);
        let writes = self.writes.into_iter().map(WriteBody::write);
        Ok(Batch {
            conditions: conditions.collect::<Result<_, _>>()?,
            writes: writes.collect::<Result<_, _>>()?,
        })
    }
}

impl ConditionBody {
    fn condition(self) -> Result<(String, Condition), Problem> {
        let (text, code) = (self.value.as_deref(), self.value_base64.as_deref());
        let condition = match (self.exists, text.or(code)) {
            (Some(true), None) => Condition::Present,
            (Some(false), None) => Condition::Absent,
            (None, Some(_)) => Condition::Equals(value_of(&self.key, text, code)?),
            _ => return Err(invalid(&self.key, "needs either `exists` or a value in a condition")),
        };
        Ok((self.key, condition))
    }
}

impl WriteBody {
    fn write(self) -> Result<(String, Write), Problem> {
        Ok(match self {
            WriteBody::Set(entry) => entry.write()?,
            WriteBody::Delete { key } => (key, Write::Delete),
            WriteBody::Increment { key, delta, ttl_ms, expires_unix_ms } => {
                let fault = "has a delta that is no integer of 64 bits";
                let delta = match delta.unwrap_or(Delta::Number(1)) {
                    Delta::Number(delta) => delta,
                    Delta::Text(text) => text.parse().map_err(|_| invalid(&key, fault))?,
                };
                (key, Write::Increment(delta, Expiry::of(ttl_ms, expires_unix_ms)?))
            }
            WriteBody::Expire { key, ttl_ms, expires_unix_ms } => {
                (key, Write::Expire(Expiry::of(ttl_ms, expires_unix_ms)?))
            }
        })
    }
}

impl From<BatchResult> for BatchAnswer {
    fn from(result: BatchResult) -> BatchAnswer {
        match result {
            BatchResult::Committed(sums) => {
                let counters = sums.iter().map(i64::to_string).collect();
                BatchAnswer { committed: true, counters, ..BatchAnswer::default() }
            }
            BatchResult::Failed(failed) => BatchAnswer { failed, ..BatchAnswer::default() },
        }
    }
}
