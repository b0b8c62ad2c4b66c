//! Several writes that take effect together, if their conditions hold. Logs store all of this by position.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cron::UNIX_SECONDS_MAX;
use crate::{Code, Problem};

const TTL_MS_MAX: u64 = 100 * 365 * 24 * 3600 * 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// They are about the keys as they were before any of the writes.
    pub conditions: Vec<(String, Condition)>,
    /// Each sees those before it.
    pub writes: Vec<(String, Write)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Absent,
    Present,
    Equals(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    Set(Bytes, Expiry),
    Delete,
    /// Only a new counter gets the expiry. Any other keeps its own.
    Increment(i64, Expiry),
    /// Replaces the expiry of a key, if that exists.
    Expire(Expiry),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    Never,
    /// The shard's leader turns it into a time, so no log has it.
    AfterMs(u64),
    AtUnixMs(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchResult {
    /// With the sum of each increment.
    Committed(Vec<i64>),
    /// The places of the conditions that do not hold. Nothing was written.
    Failed(Vec<usize>),
}

impl Condition {
    pub fn holds_for(&self, value: Option<&Bytes>) -> bool {
        match self {
            Condition::Absent => value.is_none(),
            Condition::Present => value.is_some(),
            Condition::Equals(expected) => value == Some(expected),
        }
    }

    pub(super) fn value_bytes(&self) -> usize {
        if let Condition::Equals(value) = self { value.len() } else { 0 }
    }
}

impl Write {
    pub fn expiry(&self) -> Expiry {
        match self {
            Write::Set(_, expiry) | Write::Increment(_, expiry) | Write::Expire(expiry) => *expiry,
            Write::Delete => Expiry::Never,
        }
    }

    pub fn value_bytes(&self) -> usize {
        if let Write::Set(value, _) = self { value.len() } else { 0 }
    }
}

impl Expiry {
    /// From the two fields that a request can give it in.
    pub fn of(ttl_ms: Option<u64>, expires_unix_ms: Option<u64>) -> Result<Expiry, Problem> {
        match (ttl_ms, expires_unix_ms) {
            (None, None) => Ok(Expiry::Never),
            (Some(ms), None) => Ok(Expiry::AfterMs(ms)),
            (None, Some(ms)) => Ok(Expiry::AtUnixMs(ms)),
            _ => Err(Code::InvalidRequest.because("give either ttl_ms or expires_unix_ms")),
        }
    }

    pub(super) fn validate(self) -> Result<(), Problem> {
        let rule = match self {
            Expiry::AfterMs(ms) if !(1..=TTL_MS_MAX).contains(&ms) => {
                "a key's time to live is from 1 ms to 100 years"
            }
            Expiry::AtUnixMs(ms) if ms / 1000 > UNIX_SECONDS_MAX => {
                "expires_unix_ms is too far off: it counts milliseconds"
            }
            _ => return Ok(()),
        };
        Err(Code::InvalidRequest.because(rule))
    }
}

impl Batch {
    /// Whether an expiry counts from the present.
    pub fn needs_date(&self) -> bool {
        self.writes.iter().any(|(_, write)| matches!(write.expiry(), Expiry::AfterMs(_)))
    }

    pub fn date(&mut self, unix_ms: u64) {
        for (_, write) in &mut self.writes {
            if let Write::Set(_, expiry) | Write::Increment(_, expiry) | Write::Expire(expiry) =
                write
                && let Expiry::AfterMs(ms) = *expiry
            {
                *expiry = Expiry::AtUnixMs(unix_ms + ms);
            }
        }
    }
}
