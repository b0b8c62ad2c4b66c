//! What an observer saw, as records that are one JSON line each.
//!
//! Every time is in nanoseconds on the observer's one clock. A `start` is no later than the send,
//! and an `end` is no earlier than the answer. A *version* is the observer's number for one
//! component of one service, which that component also reports when it runs.

use serde::{Deserialize, Serialize};
use torpor_model::schedule::ScheduleStatus;
use torpor_model::{CallKey, Code, Executed, Generation, Instant, OutcomeKind, ServiceId};

/// A node, counted from 0.
pub type Node = u32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Record {
    Call(Call),
    Change(Change),
    Read(Read),
    Lookup(Lookup),
    Run(Run),
    Fault(Fault),
    FiringRun(FiringRun),
    ScheduleRead(ScheduleRead),
    Access(Access),
}

macro_rules! records {
    ($($kind:ident),*) => {$(
        impl From<$kind> for Record {
            fn from(record: $kind) -> Record {
                Record::$kind(record)
            }
        }
    )*};
}
records!(Call, Change, Read, Lookup, Run, Fault, FiringRun, ScheduleRead, Access);

/// One request to a call listener.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Unique among the history's calls, also between requests with one key.
    pub id: u64,
    #[serde(flatten)]
    pub service: ServiceId,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<CallKey>,
    /// A hash that differs whenever method, path, query, body or credentials do, and that the guest repeats.
    pub request: u64,
    pub entry: Node,
    /// What the client asked for, capped by the service's timeout.
    pub timeout_ms: u32,
    pub start: Instant,
    pub end: Instant,
    pub ending: Ending,
}

impl Call {
    pub fn answer(&self) -> Option<&Answer> {
        match &self.ending {
            Ending::Answered(answer) => Some(answer),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Answered(Answer),
    /// Something came back that is no answer of Torpor's, for this reason.
    Garbled(String),
    /// The connection failed, or the client waited well past the deadline.
    Unanswered,
    /// The client chose not to wait.
    HungUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub outcome: OutcomeKind,
    pub status: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub code: Option<Code>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub executed: Option<Executed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub generation: Option<Generation>,
    pub replayed: bool,
    /// Every success has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guest: Option<GuestReply>,
}

/// What a guest says about itself and its request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestReply {
    #[serde(flatten)]
    pub service: ServiceId,
    pub version: u64,
    pub request: u64,
    /// Differs for every run.
    pub nonce: u64,
    /// Only when the guest can read the observer's clock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clock: Option<GuestClock>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestClock {
    /// When the guest started, plus the work that it was asked to do.
    pub due: Instant,
    pub finished: Instant,
}

/// One attempt at a change. The attempts with one key are one change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    #[serde(flatten)]
    pub service: ServiceId,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<CallKey>,
    pub action: Action,
    pub start: Instant,
    pub end: Instant,
    pub result: ChangeResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Gives every call to this version.
    Deploy {
        version: u64,
    },
    /// Gives some calls to this version.
    Canary {
        version: u64,
    },
    /// Gives the canary this share of the calls.
    Rollout {
        percent: u8,
    },
    /// Sets or deletes the secret that each [`Run`] reports.
    Secret {
        value: Option<u64>,
    },
    Rollback {
        to: Generation,
    },
    RollbackWithSecrets {
        to: Generation,
    },
    RollbackToPrevious {
        with_secrets: bool,
    },
    Delete,
    /// A delete that erases the data.
    Purge,
    /// Or its end. It keeps the release.
    Hold,
}

impl Action {
    pub fn deletes(self) -> bool {
        matches!(self, Action::Delete | Action::Purge)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeResult {
    Acknowledged(Generation),
    /// The answer said `executed: no`.
    Rejected(Code),
    /// The answer said `executed: maybe`, or none came.
    Unknown,
}

/// A `GET S` or `GET S/generations/N` that answered 200 or 404. Others are not recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    #[serde(flatten)]
    pub service: ServiceId,
    /// None for `GET S`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub asked: Option<Generation>,
    pub start: Instant,
    pub end: Instant,
    /// None for a 404.
    pub generation: Option<Generation>,
    /// The version of the stable revision, if the observer looked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
}

/// A `GET S/calls/{key}` that found an outcome. Others are not recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    #[serde(flatten)]
    pub service: ServiceId,
    pub key: CallKey,
    pub start: Instant,
    pub end: Instant,
    /// Its `replayed` and `executed` are ignored.
    pub answer: Answer,
}

/// A guest that really started. A history has either every run or none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    #[serde(flatten)]
    pub service: ServiceId,
    /// The `id` of the request that the guest was given.
    pub call: u64,
    pub holder: Node,
    pub generation: Generation,
    pub version: u64,
    /// In a history with runs, each deploy sets this secret to its version.
    pub secret: Option<u64>,
    /// The node served a file of that version in place of a guest. It was given no secret, and has no effect.
    pub reads_files: bool,
    pub nonce: u64,
    pub start: Instant,
    /// No later than the guest's end: `start` if that is not known.
    pub end: Instant,
    /// Its call was given up, but word of that had not reached a holder that was otherwise in touch
    /// with the entry. No holder could have known better.
    pub unwarned: bool,
    /// When it first wrote, sent a request or called a service.
    pub acted: Option<Instant>,
}

/// A guest that really started for a schedule's tick. It is recorded in place of a `Run`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FiringRun {
    #[serde(flatten)]
    pub service: ServiceId,
    pub cron: String,
    pub path: String,
    pub tick_unix_ms: u64,
    pub generation: Generation,
    pub start: Instant,
    /// For how long its holder's clock stood still, while it counted the last lease before that.
    pub paused_ms: u64,
}

/// A `GET S/schedules` that answered 200.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleRead {
    #[serde(flatten)]
    pub service: ServiceId,
    pub start: Instant,
    pub schedules: Vec<ScheduleStatus>,
}

/// What one key-value operation of a guest did to one key. A refused one is not recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    #[serde(flatten)]
    pub service: ServiceId,
    pub key: String,
    pub effect: Effect,
    pub holder: Node,
    pub start: Instant,
    /// None for a write that may or may not have happened.
    pub end: Option<Instant>,
    /// No earlier than the deadline of the guest's call.
    pub deadline: Instant,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    Get(Option<String>),
    Exists(bool),
    /// None deletes.
    Set(Option<String>),
    /// `sum` is the result, if one came.
    Increment {
        delta: i64,
        sum: Option<i64>,
    },
    Swap {
        expected: Option<String>,
        new: String,
    },
    /// A swap that found another value.
    Mismatch {
        expected: Option<String>,
    },
}

/// A time in which one node was unwell. It was well just before `start` and just after `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub node: Node,
    pub kind: FaultKind,
    pub start: Instant,
    pub end: Instant,
    /// If it took time to strike and to lift: from when it was seen to be in force, until its lifting began.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub in_force: Option<[Instant; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// From the kill until the node listens again.
    Down,
    Frozen,
    /// Beside `Frozen`: the node's clock stood still too.
    ClockStopped,
    /// The node has peers, and can reach none of them. Clients reach it.
    Cut,
    /// Anything else that excuses this node's late or missing answers, and proves nothing.
    Slow,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    #[test]
    fn records_survive_json() {
        let history: [Record; 4] = [
            deploy(7, 0, 1).acknowledged(1).into(),
            call(1, 2, 3).key("k").success(1, 7).nonce(u64::MAX).into(),
            call(2, 2, 3).problem(Code::Overloaded).into(),
            fault(1, FaultKind::Frozen, 0, 9),
        ];
        for record in history {
            let line = serde_json::to_string(&record).unwrap();
            assert_eq!(serde_json::from_str::<Record>(&line).unwrap(), record, "{line}");
        }
    }
}
