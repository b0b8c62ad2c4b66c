//! How a call or a control request can end. Each cause has one stable code and one status.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::call::Response;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The guest answered, with any status.
    Success(Response),
    Problem(Problem),
}

impl Outcome {
    pub fn kind(&self) -> OutcomeKind {
        match self {
            Outcome::Success(_) => OutcomeKind::Success,
            Outcome::Problem(problem) => problem.code.kind(),
        }
    }
}

impl From<Problem> for Outcome {
    fn from(problem: Problem) -> Self {
        Outcome::Problem(problem)
    }
}

/// The value of `Torpor-Outcome`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutcomeKind {
    Success,
    /// The guest ran, or may have.
    Failure,
    /// The guest did not run.
    Refusal,
    /// Says nothing final about the call's key.
    Undecided,
}

impl OutcomeKind {
    pub fn as_str(self) -> &'static str {
        match self {
            OutcomeKind::Success => "success",
            OutcomeKind::Failure => "failure",
            OutcomeKind::Refusal => "refusal",
            OutcomeKind::Undecided => "undecided",
        }
    }
}

/// Whether this request ran a guest or made its change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Executed {
    No,
    Yes,
    Maybe,
}

/// The body of an `application/problem+json` answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{detail} ({code})")]
pub struct Problem {
    pub code: Code,
    pub detail: String,
    pub executed: Executed,
}

/// A problem that comes of another must keep its doubt, so it is made by one of these and not by [`Code::because`].
impl Problem {
    /// The same event under another code. It says `executed: no` only if this one does.
    pub fn recast(self, code: Code) -> Problem {
        let executed = match code.executed() {
            Executed::No => self.executed,
            of_code => of_code,
        };
        Problem { code, executed, ..self }
    }

    pub fn reworded(self, detail: impl fmt::Display) -> Problem {
        Problem { detail: detail.to_string(), ..self }
    }

    /// For a reader who is given only the code, which must then not deny what may have happened.
    pub fn with_doubt_in_code(self) -> Problem {
        match (self.executed, self.code.executed()) {
            (Executed::Maybe, Executed::No) => self.recast(Code::OutcomeUnavailable),
            _ => self,
        }
    }
}

macro_rules! codes {
    ($($variant:ident $text:literal $status:literal $kind:ident $executed:ident,)*) => {
        /// Stored by position in recorded outcomes: add new codes at the end.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum Code { $(#[serde(rename = $text)] $variant,)* }

        impl Code {
            pub fn as_str(self) -> &'static str {
                match self { $(Code::$variant => $text,)* }
            }

            pub fn status(self) -> u16 {
                match self { $(Code::$variant => $status,)* }
            }

            pub fn kind(self) -> OutcomeKind {
                match self { $(Code::$variant => OutcomeKind::$kind,)* }
            }

            pub fn executed(self) -> Executed {
                match self { $(Code::$variant => Executed::$executed,)* }
            }
        }
    };
}

codes! {
    ServiceNotFound    "service_not_found"    404 Refusal   No,
    InvalidRequest     "invalid_request"      400 Refusal   No,
    BodyTooLarge       "body_too_large"       413 Refusal   No,
    QuotaExceeded      "quota_exceeded"       429 Refusal   No,
    Overloaded         "overloaded"           503 Refusal   No,
    RouteUnavailable   "route_unavailable"    503 Refusal   No,
    GuestTrapped       "guest_trapped"        502 Failure   Yes,
    MemoryExceeded     "memory_exceeded"      502 Failure   Yes,
    CpuExceeded        "cpu_exceeded"         502 Failure   Yes,
    ResponseTooLarge   "response_too_large"   502 Failure   Yes,
    LeaseLost          "lease_lost"           502 Failure   Maybe,
    DeadlineExceeded   "deadline_exceeded"    504 Failure   Maybe,
    CallInProgress     "call_in_progress"     409 Undecided Maybe,
    KeyReused          "key_reused"           422 Undecided No,
    OutcomeUnavailable "outcome_unavailable"  503 Undecided Maybe,
    Unauthorized       "unauthorized"         401 Refusal   No,
    Forbidden          "forbidden"            403 Refusal   No,
    NotFound           "not_found"            404 Refusal   No,
    MethodNotAllowed   "method_not_allowed"   405 Refusal   No,
    DigestMismatch     "digest_mismatch"      400 Refusal   No,
    InvalidComponent   "invalid_component"    422 Refusal   No,
    ComponentNotFound  "component_not_found"  422 Refusal   No,
    GenerationNotFound "generation_not_found" 404 Refusal   No,
    GenerationMismatch "generation_mismatch"  412 Refusal   No,
    Conflict           "conflict"             409 Refusal   No,
    ShardUnavailable   "shard_unavailable"    503 Refusal   No,
    TenantSuspended    "tenant_suspended"     403 Refusal   No,
    DomainUnproven     "domain_unproven"      403 Refusal   No,
    Preparing          "preparing"            503 Refusal   No,
}

impl Code {
    /// The problem that this code names, with a sentence on its cause.
    pub fn because(self, detail: impl fmt::Display) -> Problem {
        Problem { code: self, detail: detail.to_string(), executed: self.executed() }
    }

    /// Whether the very same request can fare better later, unless this answer was recorded.
    pub fn is_transient(self) -> bool {
        matches!(self.status(), 429 | 503) || self == Code::CallInProgress
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_conversion_turns_a_doubt_into_a_denial() {
        let certain = Code::ShardUnavailable.because("why");
        let doubtful = Problem { executed: Executed::Maybe, ..certain.clone() };
        assert_eq!(certain.clone().recast(Code::RouteUnavailable).executed, Executed::No);
        assert_eq!(certain.clone().with_doubt_in_code(), certain);
        assert_eq!(doubtful.clone().recast(Code::RouteUnavailable).executed, Executed::Maybe);
        assert_eq!(doubtful.clone().reworded("because").executed, Executed::Maybe);
        assert_eq!(doubtful.with_doubt_in_code(), Code::OutcomeUnavailable.because("why"));
    }
}
