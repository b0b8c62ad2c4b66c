//! Entries and batches as the control API, guests' requests and exports spell them.

use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::{Batch, BatchResult, Condition, Expiry, OPERATION_KEYS_MAX, Write};
use crate::limits::AtMost;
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
    conditions: AtMost<ConditionBody, OPERATION_KEYS_MAX>,
    #[serde(default)]
    writes: AtMost<WriteBody, OPERATION_KEYS_MAX>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ConditionBody {
    key: String,
    exists: Option<bool>,
    value: Option<String>,
    value_base64: Option<String>,
}

/// It is no enum with a tag, for which serde would first copy all that it is given into a tree.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct WriteBody {
    op: Op,
    key: String,
    value: Option<String>,
    value_base64: Option<String>,
    delta: Option<Delta>,
    ttl_ms: Option<u64>,
    expires_unix_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Op {
    Set,
    Delete,
    Increment,
    Expire,
}

/// Not every language has numbers of 64 bits, so it may be text.
#[derive(Clone, Debug)]
struct Delta(i64);

impl<'de> Deserialize<'de> for Delta {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Delta, D::Error> {
        deserializer.deserialize_any(Delta(0))
    }
}

impl Visitor<'_> for Delta {
    type Value = Delta;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a delta that is an integer of 64 bits, or its decimal text")
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<Delta, E> {
        Ok(Delta(number))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Delta, E> {
        number
            .try_into()
            .map(Delta)
            .map_err(|_| E::invalid_value(Unexpected::Unsigned(number), &self))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Delta, E> {
        text.parse().map(Delta).map_err(|_| E::invalid_value(Unexpected::Other("text"), &self))
    }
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
        let conditions = self.conditions.0.into_iter().map(ConditionBody::condition);
        let writes = self.writes.0.into_iter().map(WriteBody::write);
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
        let WriteBody { op, key, value, value_base64, delta, ttl_ms, expires_unix_ms } = self;
        let misplaced = [
            ("a value", op != Op::Set && (value.is_some() || value_base64.is_some())),
            ("a delta", op != Op::Increment && delta.is_some()),
            ("an expiry", op == Op::Delete && ttl_ms.or(expires_unix_ms).is_some()),
        ];
        if let Some((field, _)) = misplaced.iter().find(|it| it.1) {
            return Err(invalid(&key, &format!("has {field}, which its op does not take")));
        }
        let expiry = Expiry::of(ttl_ms, expires_unix_ms)?;
        let write = match op {
            Op::Set => {
                Write::Set(value_of(&key, value.as_deref(), value_base64.as_deref())?, expiry)
            }
            Op::Delete => Write::Delete,
            Op::Increment => Write::Increment(delta.map_or(1, |it| it.0), expiry),
            Op::Expire => Write::Expire(expiry),
        };
        Ok((key, write))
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
