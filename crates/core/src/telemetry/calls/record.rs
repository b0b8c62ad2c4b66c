//! One call that has ended, as its entry saw it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::activity::Tally;
use torpor_model::call::requests::{HUNG_UP, Origin, Parts, RequestRecord, Selection, is_failed};
use torpor_model::call::{
    Call, CallIds, CallUid, LedgerStatus, Reply, Side, SmolStr, Timing, header,
};
use torpor_model::logs::TraceParent;
use torpor_model::{Code, Executed, Generation, Instant, Name, Outcome, OutcomeKind};

use super::Clock;

const METHOD_BYTES_MAX: usize = 16;
/// Of a path, and of a problem's detail.
pub const TEXT_BYTES_MAX: usize = 200;
/// Calls that neither failed nor were turned down are in a class for each of these, and one beyond.
const SPEEDS_US: [u64; 6] = [4_000, 16_000, 64_000, 250_000, 1_000_000, 4_000_000];
const CLASSES: usize = SPEEDS_US.len() + 3;
/// A batch keeps a service's latest records of each class. So quick successes push out neither slow nor failed calls.
pub(super) const CLASS_RECORDS_MAX: usize = 128;

/// What is known of a call at its arrival.
#[derive(Clone, Debug)]
pub struct Begun {
    pub ids: CallIds,
    pub arrived: Instant,
    pub trace: Option<TraceParent>,
    /// Its driver found its service by a copy of a name lease.
    pub(super) is_by_domain: bool,
    pub origin: Origin,
    method: SmolStr,
    pub path: SmolStr,
}

#[derive(Clone, Debug)]
pub struct Record {
    pub begun: Begun,
    /// What its client was told, which for a replay is the ID of the call that ran.
    pub(super) id: CallUid,
    pub(super) kind: Kind,
    outcome: Option<OutcomeKind>,
    pub detail: Option<Box<str>>,
    replayed: bool,
    pub(super) total_us: u64,
    parts: Parts,
}

/// What a service's calls are counted by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Kind {
    pub(super) generation: Option<Generation>,
    pub(super) side: Option<Side>,
    pub(super) status: u16,
    pub(super) code: Option<Code>,
}

fn cut(text: &str, bytes_max: usize) -> &str {
    &text[..text.floor_char_boundary(bytes_max)]
}

/// Rounded up, so that only what never happened takes no time.
fn micros(span: Duration) -> u64 {
    span.as_secs() * 1_000_000 + u64::from(span.subsec_nanos().div_ceil(1000))
}

impl Begun {
    /// The query is left out, as it often holds credentials.
    pub fn by_client(
        ids: CallIds,
        (method, target): (&str, &str),
        traceparent: Option<&[u8]>,
        arrived: Instant,
    ) -> Begun {
        let target = cut(target, TEXT_BYTES_MAX);
        Begun {
            ids,
            arrived,
            trace: traceparent.and_then(TraceParent::parse),
            is_by_domain: false,
            origin: Origin::Client,
            method: cut(method, METHOD_BYTES_MAX).into(),
            path: target.split_once('?').map_or(target, |(path, _)| path).into(),
        }
    }

    pub fn of(Call { ids, request, .. }: &Call, origin: Origin, arrived: Instant) -> Begun {
        let trace = request.header(header::TRACEPARENT);
        Begun {
            origin,
            ..Begun::by_client(*ids, (&request.method, &request.target), trace, arrived)
        }
    }

    pub fn by_domain(self, is_by_domain: bool) -> Begun {
        Begun { is_by_domain, ..self }
    }

    pub fn answered(self, reply: &Reply, now: Instant) -> Record {
        let (status, problem) = match &reply.outcome {
            Outcome::Success(response) => (response.status, None),
            Outcome::Problem(problem) => (problem.code.status(), Some(problem)),
        };
        let (total_us, replayed) =
            (micros(now - self.arrived), reply.ledger_status == LedgerStatus::Replayed);
        // A replay carries the times of the call that ran.
        let Timing { wake, run, host, .. } =
            if replayed { Timing::default() } else { reply.timing };
        let (wake_us, run_us, host_us) =
            (wake.map_or(0, micros), micros(run), micros(host.min(run)));
        // A lost holder never said how long it ran.
        let is_known =
            replayed || run_us > 0 || problem.is_none_or(|it| it.executed == Executed::No);
        let queue_us = if is_known { total_us.saturating_sub(wake_us + run_us) } else { 0 };
        Record {
            id: reply.call.unwrap_or(self.ids.own),
            begun: self,
            kind: Kind {
                generation: reply.generation,
                side: reply.side,
                status,
                code: problem.map(|it| it.code),
            },
            outcome: Some(reply.kind()),
            detail: problem.map(|it| cut(&it.detail, TEXT_BYTES_MAX).into()),
            replayed,
            total_us,
            parts: Parts { queue_us, wake_us, guest_us: run_us - host_us, host_us },
        }
    }

    /// Its client has left, perhaps after the `head` of a stream.
    pub fn hung_up(self, head: Option<&Reply>, now: Instant) -> Record {
        let (generation, side) = head.map_or((None, None), |it| (it.generation, it.side));
        Record {
            id: self.ids.own,
            total_us: micros(now - self.arrived),
            begun: self,
            kind: Kind { generation, side, status: HUNG_UP, code: None },
            outcome: None,
            detail: None,
            replayed: false,
            parts: Parts::default(),
        }
    }
}

impl Record {
    pub(super) fn ended(&self) -> Instant {
        self.begun.arrived + Duration::from_micros(self.total_us)
    }

    /// The higher, the more it is worth keeping.
    pub(super) fn class(&self) -> usize {
        match self.kind.status {
            status if is_failed(status) => CLASSES - 1,
            // Anybody can have a service turn down any number of quick calls.
            400.. if self.total_us < SPEEDS_US[2] => 0,
            _ => 1 + SPEEDS_US.iter().filter(|it| self.total_us >= **it).count(),
        }
    }

    /// Whether only its driver's copy of a name lease says whose it is.
    pub(in crate::telemetry) fn is_guessed(&self) -> bool {
        self.begun.is_by_domain && self.kind.generation.is_none()
    }

    pub(super) fn count_in(&self, tally: &mut Tally) {
        tally.count(self.kind.status, self.kind.code);
        if !self.replayed {
            tally.time(self.total_us, self.parts);
        }
    }

    /// Whether it has failed, or took a quarter of a second.
    pub fn is_notable(&self) -> bool {
        is_failed(self.kind.status) || self.total_us >= SPEEDS_US[3]
    }

    pub fn generation(&self) -> Option<Generation> {
        self.kind.generation
    }

    pub fn text_bytes(&self) -> usize {
        self.begun.path.len() + self.detail.as_ref().map_or(0, |it| it.len())
    }

    pub fn show(&self, node: &Name, clock: Clock) -> RequestRecord {
        let Record { begun, kind, .. } = self;
        RequestRecord {
            id: self.id,
            unix_us: micros(clock.unix_at(begun.arrived)),
            node: node.clone(),
            origin: begun.origin,
            caller: begun.ids.callers.map(|it| it.parent),
            trace_id: begun.trace.map(|it| it.trace),
            method: begun.method.to_string(),
            path: begun.path.to_string(),
            status: kind.status,
            outcome: self.outcome,
            code: kind.code,
            detail: self.detail.as_deref().map(String::from),
            replayed: self.replayed,
            generation: kind.generation,
            revision: kind.side.map(|it| it.revision),
            canary: kind.side.is_some_and(|it| it.canary),
            total_us: self.total_us,
            parts: self.parts,
        }
    }
}

impl Kind {
    pub(in crate::telemetry) fn of(record: &RequestRecord) -> Kind {
        let RequestRecord { generation, revision, canary, status, code, .. } = *record;
        Kind { generation, side: revision.map(|revision| Side { revision, canary }), status, code }
    }

    /// Whether such a call may have hung or failed in the revision that is chosen, and its counts do not show that.
    pub(super) fn is_in_doubt(&self, selection: &Selection) -> bool {
        let is_lost = self.code.is_some_and(|it| it.executed() == Executed::Maybe);
        if self.side.is_some() {
            return self.status == HUNG_UP && self.is_in(selection);
        }
        let generation = selection.generation.filter(|_| self.generation.is_some());
        (self.status == HUNG_UP || (is_lost && !self.is_in(selection)))
            && self.is_in(&Selection { generation, revision: None, canary: None, ..*selection })
    }

    pub(in crate::telemetry) fn is_in(&self, selection: &Selection) -> bool {
        let Selection { generation, revision, canary, statuses, .. } = *selection;
        generation.is_none_or(|it| self.generation == Some(it))
            && revision.is_none_or(|it| self.side.is_some_and(|side| side.revision == it))
            && canary.is_none_or(|it| self.side.is_some_and(|side| side.canary == it))
            && statuses.is_none_or(|(low, high)| (low..=high).contains(&self.status))
    }
}
