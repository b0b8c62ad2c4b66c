//! The limits that a service chooses, and the ones that Torpor sets for everybody.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::text::{Invalid, quote, serde_as_text};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

pub const COMPONENT_BYTES_MAX: usize = 128 * MIB;
pub const BODY_BYTES_MAX: usize = 16 * MIB;
/// A keyed response is replicated and kept, so it is smaller than others.
pub const KEYED_BODY_BYTES_MAX: usize = MIB;
pub const HEADER_BYTES_MAX: usize = 64 * KIB;
/// In any head, whichever way it goes. A table of some thousand chosen names is slow, or cannot grow.
pub const HEADERS_MAX: usize = 1024;
pub const KEY_BYTES_MAX: usize = 255;
/// The JSON of one change, which bounds a revision.
pub const CHANGE_BYTES_MAX: usize = 64 * KIB;
/// Two revisions with all their secrets, and the fingerprints of former ones.
pub const RESTORE_BYTES_MAX: usize = 12 * CHANGE_BYTES_MAX;
/// A client's call has depth 0, and a call from its guest to another service has depth 1.
pub const CALL_DEPTH_MAX: u32 = 8;
pub const ROUTES_MAX: usize = 32;
pub const SCHEDULES_MAX: usize = 16;
/// What a job's record keeps of its path.
pub const JOB_PATH_BYTES_MAX: usize = 96;
pub const SCHEDULE_PATH_BYTES_MAX: usize = KIB;
pub const CREDENTIAL_HEADERS_MAX: usize = 16;
pub const VARIABLES_MAX: usize = 256;
pub const PAGE_ITEMS_MAX: usize = 1000;
pub const MEMBERS_MAX: usize = 1000;
/// A page of generations ends early once they take this much in the store.
pub const PAGE_BYTES_MAX: usize = 512 * KIB;

pub const MEMORY_MAX: Size = Size(1024 * MIB as u64);
pub const OUTCOME_MAX: Size = Size(KEYED_BODY_BYTES_MAX as u64);
pub const TIMEOUT_MAX: Span = Span(Duration::from_secs(15 * 60));
/// For a schedule's jitter, and for its grace.
pub const SCHEDULE_DELAY_MAX: Span = Span(Duration::from_secs(3600));
pub const KEY_RETENTION_MAX: Span = Span(Duration::from_secs(30 * 24 * 3600));
/// A key's record outlasts its call's deadline by this much, however short `key_retention` is. That is
/// its client's time to ask again after an `undecided`.
pub const KEY_MARGIN: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Limits {
    /// All linear memories of one call, and what its host and node hold for it.
    pub memory: Size,
    pub timeout: Span,
    pub cpu: Span,
    pub key_retention: Span,
    /// The body of a response to a call with a key. Clients of earlier releases refuse JSON that has it.
    #[serde(skip_serializing_if = "is_outcome_max")]
    pub outcome: Size,
}

fn is_outcome_max(size: &Size) -> bool {
    *size == OUTCOME_MAX
}

/// All that the positional encoding has. A revision stores the other limits as tagged fields (`revision_format.rs`).
#[derive(Serialize, Deserialize)]
struct Positional {
    memory: Size,
    timeout: Span,
    cpu: Span,
    key_retention: Span,
}

impl Serialize for Limits {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Limits { memory, timeout, cpu, key_retention, .. } = *self;
        match to.is_human_readable() {
            true => Limits::serialize(self, to),
            false => Positional { memory, timeout, cpu, key_retention }.serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Limits {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Limits, D::Error> {
        if from.is_human_readable() {
            return Limits::deserialize(from);
        }
        let Positional { memory, timeout, cpu, key_retention } = Positional::deserialize(from)?;
        Ok(Limits { memory, timeout, cpu, key_retention, ..Limits::default() })
    }
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            memory: Size(128 * MIB as u64),
            timeout: Span(Duration::from_secs(30)),
            cpu: Span(Duration::from_secs(5)),
            key_retention: Span(Duration::from_secs(3600)),
            outcome: OUTCOME_MAX,
        }
    }
}

impl Limits {
    /// How long the outcome of a call with a key is kept. Outside the simulator, `margin` is [`KEY_MARGIN`].
    pub fn keeps_keys_for(&self, margin: Option<Duration>) -> Duration {
        self.key_retention.0.max(margin.map_or(Duration::ZERO, |it| self.timeout.0 + it))
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        fn within<T: Ord + fmt::Display>(key: &str, it: T, min: T, max: T) -> Result<(), Invalid> {
            if min <= it && it <= max {
                return Ok(());
            }
            Err(Invalid(format!("limits.{key} is {it}, but must be from {min} to {max}")))
        }
        let millisecond = Span(Duration::from_millis(1));
        within("memory", self.memory, Size(64 * KIB as u64), MEMORY_MAX)?;
        within("timeout", self.timeout, millisecond, TIMEOUT_MAX)?;
        within("cpu", self.cpu, millisecond, TIMEOUT_MAX)?;
        within("outcome", self.outcome, Size(KIB as u64), OUTCOME_MAX)?;
        within("key_retention", self.key_retention, Span(Duration::from_secs(1)), KEY_RETENTION_MAX)
    }
}

/// A number of bytes, written like `128MiB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);
serde_as_text!(Size);

impl FromStr for Size {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let invalid = |_| Invalid(format!("{} is not a size, such as \"128MiB\"", quote(text)));
        text.parse::<bytesize::ByteSize>().map(|size| Size(size.0)).map_err(invalid)
    }
}

/// Exact, so that what is printed parses to the same size.
impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (shift, unit) = [(30, "GiB"), (20, "MiB"), (10, "KiB")]
            .into_iter()
            .find(|(shift, _)| self.0 > 0 && self.0.trailing_zeros() >= *shift)
            .unwrap_or((0, "B"));
        write!(f, "{}{unit}", self.0 >> shift)
    }
}

/// A duration, written like `30s` or `250ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span(pub Duration);
serde_as_text!(Span);

impl FromStr for Span {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        // The parser panics on a sum that ends exactly at the largest duration. No such text can.
        let modest = text.len() <= 64
            && text
                .split(|it: char| !it.is_ascii_digit() && !it.is_whitespace())
                .all(|it| it.trim().len() <= 10);
        let span = modest.then(|| humantime::parse_duration(text).ok()).flatten();
        span.map(Span)
            .ok_or_else(|| Invalid(format!("{} is not a duration, such as \"30s\"", quote(text))))
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_are_text_in_json_and_survive_both_encodings() {
        let limits: Limits =
            serde_json::from_str(r#"{"memory":"1000001","cpu":"1s 5ms"}"#).unwrap();
        let json = serde_json::to_string(&limits).unwrap();
        assert_eq!(
            json,
            r#"{"memory":"1000001B","timeout":"30s","cpu":"1s 5ms","key_retention":"1h"}"#
        );
        assert_eq!(serde_json::from_str::<Limits>(&json).unwrap(), limits);
        let binary = postcard::to_stdvec(&limits).unwrap();
        assert_eq!(postcard::from_bytes::<Limits>(&binary).unwrap(), limits);
    }

    #[test]
    fn a_duration_at_the_edge_of_overflow_is_refused() {
        for text in ["18446744073709551615s 1000ms", "1844674407 3709551615s 1000ms"] {
            assert!(text.parse::<Span>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_limit_out_of_range_is_named() {
        let limits = Limits { memory: "2GiB".parse().unwrap(), ..Limits::default() };
        let error = limits.validate().unwrap_err().0;
        assert_eq!(error, "limits.memory is 2GiB, but must be from 64KiB to 1GiB");
    }
}
