//! A guest's key-value operation, on its way to the leader of its service's shard and back.
//!
//! A read is a query, so the leader confirms its leadership first. A write carries a token, which
//! makes it count once however often it is sent, and a fence: the leader drops it after that. So what a
//! stale activation has under way is dropped, or ahead in the log of all that began after its failure.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::host_call::{HostCallId, HostReply};
use torpor_model::{Code, Instant, Name, Problem};

use super::{Purpose, Silence, meter, standing};
use crate::io::{Io, Signal};
use crate::planted::Bug;
use crate::shares::may_take;
use crate::state::{Access, Command, Found, KeyValueCommand, Query, WriteClaim};
use crate::wire::{self, AskId, Guard, Op};

/// Outlasts an election, and leaves most guests time to answer for themselves.
const ASK_FOR: Duration = Duration::from_secs(5);
/// For all operations under way on a node. Beyond a tenant's share of it: `overloaded`.
const IN_FLIGHT_BYTES_MAX: usize = 32 << 20;
/// What an operation weighs apart from its keys and values.
const OPERATION_BYTES_MIN: usize = 1 << 10;
/// A read first takes room for this much. One whose answer is larger takes room for that, and asks again.
const ANSWER_BYTES_USUAL: usize = 8 << 10;

#[derive(Default)]
pub(super) struct InFlight {
    bytes_by_tenant: BTreeMap<Name, usize>,
    bytes: usize,
    /// Each write's latest fence, and its ask once its quota is known.
    writes: BTreeMap<HostCallId, (Instant, Option<AskId>)>,
}

pub(super) struct Operation {
    pub id: HostCallId,
    tenant: Name,
    bytes: usize,
    began: Instant,
    expires: Instant,
    kind: Kind,
}

enum Kind {
    /// Kept so that it can be asked again, with room for a larger answer.
    Read(Box<Access>),
    /// Kept so that it can be sent again, if a stale quota refuses it.
    Write(Box<(Access, Option<WriteClaim>)>, Basis),
}

/// What the node knew of the quota under which it sent a write.
#[derive(Clone, Copy)]
pub(super) enum Basis {
    Fresh,
    Stale,
    /// The tenant's shard has not answered.
    Unknown,
}

pub(super) struct Write(Operation);

pub(crate) fn read(id: HostCallId, access: Access, deadline: Instant, io: &mut Io) {
    query(id, access, ANSWER_BYTES_USUAL, deadline.min(io.now + ASK_FOR), io);
}

pub(crate) fn write(
    id: HostCallId,
    access: Access,
    claim: Option<WriteClaim>,
    fence: Instant,
    deadline: Instant,
    io: &mut Io,
) {
    let (fence, expires) = match io.planted(Bug::UnfencedWrite) {
        false => (fence, deadline.min(io.now + ASK_FOR)),
        true => (Instant::NEVER, io.now + ASK_FOR),
    };
    let kind = Kind::Write(Box::new((access.clone(), claim)), Basis::Unknown);
    if let Some(operation) = Operation::admit(id, &access, 0, expires, kind, io) {
        io.accounts.in_flight.writes.insert(id, (fence, None));
        standing::send_under_quota(Write(operation), false, io);
    }
}

/// The write's fence has passed without an answer, so the leader may have dropped it.
pub(crate) fn refence(id: HostCallId, later: Instant, io: &mut Io) {
    let Some((fence, ask)) = io.accounts.in_flight.writes.get_mut(&id) else { return };
    *fence = later;
    if let Some(ask) = *ask {
        io.asks.refence(ask, later);
        io.send_ask(ask);
    }
}

fn query(id: HostCallId, access: Access, bytes_max: usize, expires: Instant, io: &mut Io) {
    let kind = Kind::Read(Box::new(access.clone()));
    if let Some(operation) = Operation::admit(id, &access, bytes_max, expires, kind, io) {
        let (hash, op) = (access.hash(), Op::Query(Query::KeyValue { access, bytes_max }));
        super::ask(hash, op, Purpose::Operation(operation), expires, io);
    }
}

impl Write {
    pub fn tenant(&self) -> &Name {
        &self.0.tenant
    }

    pub fn send(self, quota_bytes: u64, basis: Basis, io: &mut Io) {
        let Write(mut operation) = self;
        let Kind::Write(write, sent_on) = &mut operation.kind else { unreachable!("it is one") };
        *sent_on = basis;
        let (access, claim) = (**write).clone();
        let (hash, token, expires) = (access.hash(), io.token(), operation.expires);
        let command = Command::KeyValue(KeyValueCommand { access, token, quota_bytes, claim });
        let (id, (fence, _)) = (operation.id, io.accounts.in_flight.writes[&operation.id]);
        let op = Op::Command(command, Guard::Fence(fence));
        let ask = super::ask(hash, op, Purpose::Operation(operation), expires, io);
        io.accounts.in_flight.writes.insert(id, (fence, Some(ask)));
    }
}

impl Operation {
    /// Takes room for the operation and its answer, or else refuses it.
    fn admit(
        id: HostCallId,
        access: &Access,
        answer_bytes: usize,
        expires: Instant,
        kind: Kind,
        io: &mut Io,
    ) -> Option<Operation> {
        let (tenant, in_flight) = (access.service.tenant.clone(), &mut io.accounts.in_flight);
        let held = in_flight.bytes_by_tenant.get(&tenant).copied().unwrap_or(0);
        let bytes = OPERATION_BYTES_MIN + wire::size_of(access) + answer_bytes;
        if !may_take(held, IN_FLIGHT_BYTES_MAX.saturating_sub(in_flight.bytes + bytes)) {
            let problem = Code::Overloaded.because("too many key-value operations are under way");
            io.signal(Signal::Answer(id, Err(problem.into())));
            return None;
        }
        in_flight.bytes_by_tenant.insert(tenant.clone(), held + bytes);
        in_flight.bytes += bytes;
        Some(Operation { id, tenant, bytes, began: io.now, expires, kind })
    }

    pub fn end(self, answer: Result<Found, Silence>, io: &mut Io) {
        let is_over_quota =
            matches!(answer, Ok(Found::Rejected(Problem { code: Code::QuotaExceeded, .. })));
        if is_over_quota && matches!(self.kind, Kind::Write(_, Basis::Stale)) {
            io.accounts.in_flight.writes.entry(self.id).and_modify(|(_, ask)| *ask = None);
            return standing::send_under_quota(Write(self), true, io);
        }
        let in_flight = &mut io.accounts.in_flight;
        in_flight.writes.remove(&self.id);
        in_flight.bytes -= self.bytes;
        let held = in_flight.bytes_by_tenant.get_mut(&self.tenant).expect("it was added");
        *held -= self.bytes;
        if *held == 0 {
            in_flight.bytes_by_tenant.remove(&self.tenant);
        }
        let result = match answer {
            Ok(Found::KeyValue(accessed)) => {
                meter::record_growth(&self.tenant, accessed.grown_bytes, self.began, io);
                Ok(HostReply::KeyValue(accessed.reply))
            }
            Ok(Found::Larger { bytes }) => {
                let Kind::Read(access) = self.kind else { unreachable!("only a read is bounded") };
                return query(self.id, *access, bytes + ANSWER_BYTES_USUAL, self.expires, io);
            }
            _ if is_over_quota && matches!(self.kind, Kind::Write(_, Basis::Unknown)) => {
                let detail =
                    "the tenant's shard did not say in time whether there is room for this";
                Err(Code::ShardUnavailable.because(detail).into())
            }
            Ok(Found::Rejected(problem)) => Err(problem.into()),
            Ok(other) => unreachable!("{other:?} answers no key-value operation"),
            Err(silence) => Err(self.unanswered(silence).into()),
        };
        io.signal(Signal::Answer(self.id, result));
    }

    fn unanswered(&self, silence: Silence) -> Problem {
        match matches!(self.kind, Kind::Write(..)) && silence == Silence::Unanswered {
            true => Code::OutcomeUnavailable
                .because("the shard did not answer in time; the write may have taken effect"),
            false => {
                Code::ShardUnavailable.because("the service's shard has no leader that answers")
            }
        }
    }
}
