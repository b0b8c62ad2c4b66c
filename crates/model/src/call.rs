//! A call and its reply. A body is either whole in them, or follows as a [stream](crate::stream).

mod binding;
mod ids;
pub mod job;
mod kind;
pub mod requests;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use smol_str::SmolStr;

pub use self::binding::{Binding, bind, first_route};
pub use self::ids::{CallIds, CallUid};
pub use self::kind::Kind;
pub use crate::headers::{Headers, HeadersBuilder};
use crate::overload::Overload;
use crate::stream::Streams;
use crate::{
    CallKey, Code, Digest, Executed, Generation, Outcome, OutcomeKind, Problem, ServiceId,
};

/// For a call whose key is undecided. It has a bound, because a key whose record has expired runs again.
pub const REPEAT_ADVICE: &str = "send it again with the same key, but only within the service's \
    key_retention of its first sending, or within a minute if that is longer";

/// The names of the headers that Torpor reads and sets.
pub mod header {
    /// Only Torpor sets headers whose names start with this.
    pub const PREFIX: &str = "torpor-";
    /// Carries one trailer of a whole body within the cluster, as `NAME:VALUE`.
    pub const TRAILER: &str = "torpor-trailer";
    pub const TIMEOUT_MS: &str = "torpor-timeout-ms";
    pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
    pub const CLUSTER: &str = "torpor-cluster";
    pub const OUTCOME: &str = "torpor-outcome";
    /// The value of [`OUTCOME`] in the head of a stream.
    pub const STREAMING: &str = "streaming";
    pub const GENERATION: &str = "torpor-generation";
    pub const CALL_ID: &str = "torpor-call-id";
    pub const REVISION: &str = "torpor-revision";
    pub const REPLAYED: &str = "torpor-replayed";
    pub const SCHEDULE: &str = "torpor-schedule";
    pub const TICK: &str = "torpor-tick";
    pub const PREFER: &str = "prefer";
    pub const DELAY_MS: &str = "torpor-delay-ms";
    pub const JOB: &str = "torpor-job";
    pub const ATTEMPT: &str = "torpor-attempt";
    pub const RETRY_AFTER: &str = "retry-after";
    pub const CALLER: &str = "torpor-caller";
    pub const DEPTH: &str = "torpor-depth";
    pub const SERVER_TIMING: &str = "server-timing";
    pub const TRACEPARENT: &str = "traceparent";
    pub const TRACESTATE: &str = "tracestate";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub ids: CallIds,
    pub kind: Kind,
    pub service: ServiceId,
    pub key: Option<CallKey>,
    /// What the client asked for. The service's own timeout caps it.
    pub timeout: Option<Duration>,
    /// How much later than it is dated it may have arrived, because it lay unread among other bytes.
    pub uncertainty: Duration,
    /// Its entry finds its tenant overloaded, so no line keeps it waiting for long.
    pub is_hurried: bool,
    pub request: Request,
}

/// How far the date of a call may be off in any case.
pub const UNCOUNTED_WAIT_MAX: Duration = Duration::from_millis(40);

/// How far a service's `timeout` may be overrun, less the time that it takes to say so.
const TIMEOUT_UNCERTAINTY_MAX: Duration = Duration::from_millis(650);

/// Small and shared machines stall for this long in ordinary use.
const SHORT_STALL: Duration = Duration::from_millis(300);

impl Call {
    /// It has no key, and its service's `timeout`.
    pub fn new(kind: Kind, service: ServiceId, request: Request) -> Call {
        let (ids, key, timeout, uncertainty, is_hurried) = Default::default();
        Call { ids, kind, service, key, timeout, uncertainty, is_hurried, request }
    }

    /// Whether the call may run with `timeout`, when it is dated `age` ago. It does not run late, nor
    /// on a deadline that is in doubt by more than a short stall: a twentieth of its time at least, and a third at most.
    pub fn check_arrival(&self, age: Duration, timeout: Duration) -> Result<(), Problem> {
        let is_unsure =
            self.uncertainty > UNCOUNTED_WAIT_MAX.max(SHORT_STALL.clamp(timeout / 20, timeout / 3));
        if is_unsure && age < timeout + self.uncertainty {
            return Err(in_doubt());
        }
        if age >= timeout { Err(never_started()) } else { Ok(()) }
    }

    /// Its service's `timeout`, counted from the latest that the call can have come. A client that has
    /// named a shorter time has given up by then, so that counts from the earliest.
    pub fn time_allowed(&self, timeout: Duration) -> Result<Duration, Problem> {
        if self.uncertainty <= UNCOUNTED_WAIT_MAX
            || self.timeout.is_some_and(|asked| asked <= timeout)
        {
            return Ok(timeout);
        }
        if self.uncertainty > TIMEOUT_UNCERTAINTY_MAX {
            Err(in_doubt())
        } else {
            Ok(timeout + self.uncertainty)
        }
    }
}

fn in_doubt() -> Problem {
    Overload::Undated.into()
}

pub fn never_started() -> Problem {
    let problem = Code::DeadlineExceeded.because("the deadline passed before the guest started");
    Problem { executed: Executed::No, ..problem }
}

/// What the guest is given: no `Host`, hop-by-hop or `Torpor-*` header of a client's is left.
/// A clone copies no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub method: SmolStr,
    /// The scheme that the client used, which may have been to a proxy.
    pub scheme: Scheme,
    pub authority: SmolStr,
    /// The path and the query.
    pub target: SmolStr,
    pub headers: Headers,
    pub body: Bytes,
    pub streams: Streams,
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
        self.headers.get(name)
    }

    /// How many guests wait, one behind the other, for the answer to this request.
    pub fn depth(&self) -> u32 {
        let depth = self.header(header::DEPTH).and_then(|it| str::from_utf8(it).ok()?.parse().ok());
        depth.unwrap_or(0)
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
    /// Whoever gives the reply to its client fills this in. A replay has that of the call that ran.
    pub call: Option<CallUid>,
    pub generation: Option<Generation>,
    pub side: Option<Side>,
    pub ledger_status: LedgerStatus,
    pub timing: Timing,
}

/// Which part of a release a call was given to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Side {
    pub canary: bool,
    /// The component of the call's route, which is the value of `Torpor-Revision`.
    pub revision: Digest,
}

/// How a reply relates to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LedgerStatus {
    /// The call had no key.
    Unkeyed,
    /// This request's outcome, now recorded under its key.
    Recorded,
    /// The recorded outcome of an earlier request with the same key.
    Replayed,
    /// The call had a key, and this reply is not recorded under it.
    Undecided,
    /// The call has no key, and this is only the head of its response.
    Streaming,
    /// The same, but the response is whole: nothing of it may be shown before the call has succeeded.
    Announced,
}

impl LedgerStatus {
    /// Whether frames follow the reply.
    pub fn is_head(self) -> bool {
        matches!(self, LedgerStatus::Streaming | LedgerStatus::Announced)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// Every wait between the call's arrival and its start on a cell.
    pub queue: Duration,
    /// Only when code had to be loaded.
    pub wake: Option<Duration>,
    pub run: Duration,
    /// The part of `run` in which at least one host call was open.
    pub host: Duration,
}

impl Reply {
    /// A problem that no ledger has recorded, which for a call with a key decides nothing.
    pub fn unrecorded(problem: Problem, keyed: bool) -> Reply {
        let problem = match problem.code.kind() {
            OutcomeKind::Failure if keyed => problem.recast(Code::OutcomeUnavailable),
            _ => problem,
        };
        let ledger_status = if keyed { LedgerStatus::Undecided } else { LedgerStatus::Unkeyed };
        Reply {
            outcome: problem.into(),
            call: None,
            generation: None,
            side: None,
            ledger_status,
            timing: Timing::default(),
        }
    }

    /// What may be shown at `now` of a result whose lease was good until `valid_until`. A head is no
    /// result: its [reader](crate::stream::Reader) waits for a later fence.
    pub fn fenced<Time: Ord>(self, valid_until: Time, now: Time) -> Reply {
        if now < valid_until || self.ledger_status.is_head() {
            return self;
        }
        let problem = Code::LeaseLost.because("the result came after its holder's lease had ended");
        Reply { outcome: problem.into(), ..self }
    }

    /// Of the body that it announces.
    pub fn announced_bytes(&self) -> Option<usize> {
        let (LedgerStatus::Announced, Outcome::Success(head)) = (self.ledger_status, &self.outcome)
        else {
            return None;
        };
        let length =
            head.headers.get("content-length").and_then(|it| str::from_utf8(it).ok()?.parse().ok());
        Some(length.unwrap_or(0).min(crate::limits::BODY_BYTES_MAX))
    }

    /// What an announcement becomes once its body is collected, or has failed.
    pub fn completed(self, body: Result<Bytes, Problem>) -> Reply {
        let outcome = match (self.outcome, body) {
            (Outcome::Success(head), Ok(body)) => Outcome::Success(Response { body, ..head }),
            (Outcome::Problem(problem), _) | (_, Err(problem)) => problem.into(),
        };
        Reply { outcome, ledger_status: LedgerStatus::Unkeyed, ..self }
    }

    pub fn kind(&self) -> OutcomeKind {
        match self.ledger_status {
            LedgerStatus::Undecided => OutcomeKind::Undecided,
            _ => self.outcome.kind(),
        }
    }

    /// Whether sending the very same request again can help.
    pub fn invites_retry(&self) -> bool {
        matches!(self.ledger_status, LedgerStatus::Unkeyed | LedgerStatus::Undecided)
            && matches!(&self.outcome, Outcome::Problem(problem) if problem.code.is_transient())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    fn unread(timeout: Option<Duration>, uncertainty_ms: u64) -> Call {
        let service = ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() };
        let uncertainty = Duration::from_millis(uncertainty_ms);
        Call { timeout, uncertainty, ..Call::new(Kind::Client, service, Request::default()) }
    }

    #[test]
    fn a_services_timeout_ends_no_call_early_and_none_much_too_late() {
        let allowed = |uncertainty_ms| unread(None, uncertainty_ms).time_allowed(TIMEOUT).ok();
        let late = TIMEOUT + Duration::from_millis(600);
        assert_eq!([40, 600, 701].map(allowed), [Some(TIMEOUT), Some(late), None]);
    }

    #[test]
    fn a_short_stall_refuses_no_call_that_has_most_of_its_time_left() {
        let starts = |(timeout_ms, uncertainty_ms)| {
            let timeout = Duration::from_millis(timeout_ms);
            let call = unread(Some(timeout), uncertainty_ms);
            call.check_arrival(call.uncertainty, timeout).is_ok()
        };
        assert_eq!(
            [(1000, 300), (1000, 301), (300, 100), (300, 101)].map(starts),
            [true, false, true, false]
        );
    }

    #[test]
    fn a_clients_deadline_is_early_by_at_most_a_twentieth() {
        let call = unread(Some(TIMEOUT), 600);
        assert_eq!(call.time_allowed(2 * TIMEOUT), Ok(2 * TIMEOUT));
        let starts = |uncertainty_ms| {
            let call = unread(Some(TIMEOUT), uncertainty_ms);
            call.check_arrival(call.uncertainty, TIMEOUT).is_ok()
        };
        assert_eq!([600, 1500, 1501].map(starts), [true, true, false]);
    }
}
