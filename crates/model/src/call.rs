//! A call and its reply. Bodies are whole buffers, because bytes already sent cannot be fenced.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CallKey, Code, Executed, Generation, Instant, Outcome, OutcomeKind, Problem, ServiceId,
};

/// The names of the headers that Torpor reads and sets.
pub mod header {
    /// Only Torpor sets headers whose names start with this.
    pub const PREFIX: &str = "torpor-";
    pub const TIMEOUT_MS: &str = "torpor-timeout-ms";
    pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
    pub const CLUSTER: &str = "torpor-cluster";
    pub const OUTCOME: &str = "torpor-outcome";
    pub const GENERATION: &str = "torpor-generation";
    pub const REPLAYED: &str = "torpor-replayed";
    pub const SCHEDULE: &str = "torpor-schedule";
    pub const TICK: &str = "torpor-tick";
    pub const CALLER: &str = "torpor-caller";
    pub const DEPTH: &str = "torpor-depth";
    pub const SERVER_TIMING: &str = "server-timing";
    pub const TRACEPARENT: &str = "traceparent";
    pub const TRACESTATE: &str = "tracestate";
}

/// Lower-case names and raw values, in order.
pub type Headers = Vec<(String, Bytes)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub service: ServiceId,
    pub key: Option<CallKey>,
    /// What the client asked for. The service's own timeout caps it.
    pub timeout: Option<Duration>,
    /// How much later than it is dated it may have arrived, because it lay unread among other bytes.
    pub doubt: Duration,
    pub request: Request,
}

/// How far the date of a call may be off in any case.
pub const UNCOUNTED_WAIT_MAX: Duration = Duration::from_millis(40);

impl Call {
    /// Whether the call may run with `timeout`, when it is dated `age` ago. It does not run late, nor
    /// on a deadline that may be early by over a twentieth of its time.
    pub fn check_date(&self, age: Duration, timeout: Duration) -> Result<(), Problem> {
        let is_unsure = self.doubt > UNCOUNTED_WAIT_MAX.max(timeout / 20);
        if is_unsure && age < timeout + self.doubt {
            return Err(
                Code::Overloaded.because("the call lay unread, and its deadline is in doubt")
            );
        }
        if age >= timeout { Err(never_started()) } else { Ok(()) }
    }
}

pub fn never_started() -> Problem {
    let problem = Code::DeadlineExceeded.because("the deadline passed before the guest started");
    Problem { executed: Executed::No, ..problem }
}

/// What the guest is given: no `Host`, hop-by-hop or `Torpor-*` header of a client's is left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub method: String,
    /// The scheme that the client used, which may have been to a proxy.
    pub scheme: Scheme,
    pub authority: String,
    /// The path and the query.
    pub target: String,
    pub headers: Headers,
    pub body: Bytes,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Scheme {
    #[default]
    Http,
    Https,
}

impl Request {
    pub fn header(&self, name: &str) -> Option<&[u8]> {
        self.headers.iter().find(|header| header.0 == name).map(|header| &*header.1)
    }

    /// How many guests wait, one behind the other, for the answer to this request.
    pub fn depth(&self) -> u32 {
        let depth = self.header(header::DEPTH).and_then(|it| str::from_utf8(it).ok()?.parse().ok());
        depth.unwrap_or(0)
    }

    /// For a firing, the expression of its schedule. No client's request has this header.
    pub fn schedule(&self) -> Option<&[u8]> {
        let (_, cron) = self.headers.first().filter(|(name, _)| name == header::SCHEDULE)?;
        Some(cron)
    }
}

/// What the guest gave. The edge removes the headers that a guest may not set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    pub status: u16,
    pub headers: Headers,
    pub body: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub outcome: Outcome,
    pub generation: Option<Generation>,
    pub standing: Standing,
    pub timing: Timing,
}

/// How a reply relates to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// The call had no key.
    Unkeyed,
    /// This request's outcome, now recorded under its key.
    Recorded,
    /// The recorded outcome of an earlier request with the same key.
    Replayed,
    /// The call had a key, and this reply is not recorded under it.
    Undecided,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// Every wait between the call's arrival and its start on a cell.
    pub queue: Duration,
    /// Only when code had to be loaded.
    pub wake: Option<Duration>,
    pub run: Duration,
}

impl Reply {
    /// A problem that no ledger has recorded, which for a call with a key decides nothing.
    pub fn unrecorded(problem: Problem, keyed: bool) -> Reply {
        let problem = match problem.code.kind() {
            OutcomeKind::Failure if keyed => Code::OutcomeUnavailable.because(problem.detail),
            _ => problem,
        };
        let standing = if keyed { Standing::Undecided } else { Standing::Unkeyed };
        Reply { outcome: problem.into(), generation: None, standing, timing: Timing::default() }
    }

    /// What may be shown at `now` of a result whose lease was good until `valid_until`.
    pub fn fenced(self, valid_until: Instant, now: Instant) -> Reply {
        if now < valid_until {
            return self;
        }
        let problem = Code::LeaseLost.because("the result came after its holder's lease had ended");
        Reply { outcome: problem.into(), ..self }
    }

    pub fn kind(&self) -> OutcomeKind {
        match self.standing {
            Standing::Undecided => OutcomeKind::Undecided,
            _ => self.outcome.kind(),
        }
    }

    /// Whether sending the very same request again can help.
    pub fn invites_retry(&self) -> bool {
        matches!(self.standing, Standing::Unkeyed | Standing::Undecided)
            && matches!(&self.outcome, Outcome::Problem(problem) if problem.code.is_transient())
    }
}
