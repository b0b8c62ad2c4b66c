//! What readers are told of one service's recent calls: `GET S/requests` and `GET S/stats`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::CallUid;
use crate::logs::{Gap, TraceId};
use crate::text::{Invalid, serde_as_text};
use crate::{Code, Digest, Generation, Name, OutcomeKind};

/// Stands for the answer that a call never got, as its client had hung up.
pub const HUNG_UP: u16 = 499;

/// Whether a call counts as failed, be the status its guest's or Torpor's.
pub fn is_failed(status: u16) -> bool {
    status >= 500
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    Client,
    Service,
    Schedule,
    Job,
}

/// The calls that a reader asks about. What is absent matches all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// They ended within this time.
    pub age: Duration,
    /// If a reader gives this, the core works out `age`.
    pub start: Option<Start>,
    pub generation: Option<Generation>,
    pub revision: Option<Digest>,
    pub canary: Option<bool>,
    /// The lowest and the highest.
    pub statuses: Option<(u16, u16)>,
}

/// In milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    At(u64),
    /// When the chosen generation was made. All its calls are wanted, so this only tells whether any may be missing.
    Made(u64),
}

/// What only records can be chosen by, and counts cannot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordFilter {
    pub id: Option<CallUid>,
    pub total_min: Duration,
    pub until_unix_ms: Option<u64>,
    pub before: Option<Place>,
    pub limit: usize,
}

/// Orders the records of all nodes: when a call ended, in microseconds since the Unix epoch, and a hash of its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub (u64, u64));
serde_as_text!(Place);

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}", self.0.0, self.0.1)
    }
}

impl FromStr for Place {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Place, Invalid> {
        let number = |text| u64::from_str_radix(text, 16).ok();
        let place = text.split_once('-').and_then(|(a, b)| Some(Place((number(a)?, number(b)?))));
        place.ok_or_else(|| Invalid("\"after\" must be the \"next\" of an earlier page".into()))
    }
}

/// Nodes also store it, positionally.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestRecord {
    pub id: CallUid,
    /// When it arrived, by the wall clock of `node`, which is its entry.
    pub unix_us: u64,
    pub node: Name,
    pub origin: Origin,
    /// The call whose guest made this one.
    pub caller: Option<CallUid>,
    pub trace_id: Option<TraceId>,
    pub method: String,
    pub path: String,
    pub status: u16,
    /// None if its client hung up.
    pub outcome: Option<OutcomeKind>,
    pub code: Option<Code>,
    pub detail: Option<String>,
    pub replayed: bool,
    pub generation: Option<Generation>,
    pub revision: Option<Digest>,
    pub canary: bool,
    pub total_us: u64,
    pub parts: Parts,
}

/// Where a call's time went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    pub queue_us: u64,
    pub wake_us: u64,
    pub guest_us: u64,
    pub host_us: u64,
}

impl Parts {
    pub fn combine(self, other: Parts, by: impl Fn(u64, u64) -> u64) -> Parts {
        Parts {
            queue_us: by(self.queue_us, other.queue_us),
            wake_us: by(self.wake_us, other.wake_us),
            guest_us: by(self.guest_us, other.guest_us),
            host_us: by(self.host_us, other.host_us),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    /// Newest first.
    pub items: Vec<RequestRecord>,
    /// For the calls that ended before these, if there may be any.
    pub next: Option<Place>,
    /// What may be missing from the time that this page covers.
    pub gaps: Vec<Gap>,
    /// The members that did not answer.
    pub silent: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    #[serde(flatten)]
    pub all: Summary,
    /// Newest first, and a canary before its stable revision.
    pub revisions: Vec<RevisionStats>,
    pub silent: Vec<Name>,
    /// Some calls may be missing, because a member is silent or has lost counts.
    pub partial: bool,
    /// The figures if each call that was given up, or lost with no word of its revision, was one of these and had
    /// failed after any time. None if there is no such call.
    pub at_worst: Option<Summary>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionStats {
    /// None for calls that ended with no word of one.
    pub generation: Option<Generation>,
    pub revision: Option<Digest>,
    pub canary: bool,
    #[serde(flatten)]
    pub all: Summary,
    pub statuses: Vec<StatusStats>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusStats {
    pub status: u16,
    /// None if the status is a guest's.
    pub code: Option<Code>,
    #[serde(flatten)]
    pub all: Summary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub calls: u64,
    pub failed: u64,
    /// Replays have none.
    pub times: Option<Times>,
}

/// From calls' arrival to their end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    pub p50_us: u64,
    pub p90_us: u64,
    pub p99_us: u64,
    pub max_us: u64,
    pub mean: Parts,
}
