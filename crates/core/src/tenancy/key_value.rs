//! A guest's key-value operation, on its way to the leader of its service's shard and back.
//!
//! A read is a query, so the leader confirms its leadership first. A write carries a token, which
//! makes it count once however often it is sent, and a fence: the leader drops it after that. So what a
//! stale activation has under way is dropped, or ahead in the log of all that began after its failure.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_fair::Tally;
use torpor_model::host_call::{HostCallId, HostReply};
use torpor_model::{Code, Instant, Name, Problem};
use torpor_state::planted::Bug;
use torpor_state::{Access, Command, KeyValueCommand, Limit, ShardResponse, WriteClaim};

use super::quota_grant::{self, ROOM_WAIT_MAX, turns};
use super::{Purpose, Silence, meter};
use crate::io::{Io, Signal};
use crate::shard::rpc::SMALL_BYTES_MAX;
use crate::wire::{Growth, Guard, Op, RpcId};

/// Outlasts an election, and leaves most guests time to answer for themselves.
const ASK_FOR: Duration = Duration::from_secs(5);
/// For all operations under way on a node. Beyond a tenant's share of it: `overloaded`.
const IN_FLIGHT_BYTES_MAX: usize = 32 << 20;
/// What an operation weighs apart from its keys and values.
const OPERATION_BYTES_MIN: usize = 1 << 10;
/// A read first takes room for this much. One whose answer is larger takes room for that, and asks again.
const ANSWER_BYTES_USUAL: usize = SMALL_BYTES_MAX;
/// A large read that waits for its turn leaves this part of its time for the answer.
const ANSWER_TIME_PARTS: u32 = 5;

#[derive(Default)]
pub(super) struct InFlight {
    bytes: Tally,
    /// Each write's latest fence, and its RPC once its quota is known.
    writes: BTreeMap<HostCallId, (Instant, Option<RpcId>)>,
}

pub(super) struct Operation {
    pub id: HostCallId,
    tenant: Name,
    bytes: usize,
    began: Instant,
    pub expires: Instant,
    kind: Kind,
}

enum Kind {
    Read(Box<Read>),
    /// Kept so that it can be sent again, if a stale quota or a trial refuses it.
    Write(Box<Draft>, Basis),
}

pub(crate) struct Draft {
    pub access: Access,
    pub claims: Vec<WriteClaim>,
    /// The most that it adds, if it must [take turns](turns) for that. Otherwise zero.
    pub turn_bytes: u64,
}

/// Kept so that it can be asked again, with room for a larger answer.
struct Read {
    access: Access,
    bytes_max: usize,
}

/// What the node knew of the quota under which it sent a write.
#[derive(Clone, Copy)]
pub(super) enum Basis {
    Fresh,
    /// It has a quota on storage, so its leader may try the write with no room to grow.
    Trial,
    Stale,
    /// The tenant's shard has not answered.
    Unknown,
    /// The room is reserved, so the write has none to grow.
    Crowded,
}

pub(super) struct Write(Operation);

pub(crate) fn read(id: HostCallId, access: Access, deadline: Instant, io: &mut Io) {
    io.accounts.read_habits.count_read(access.hash());
    let read = Read { access, bytes_max: ANSWER_BYTES_USUAL };
    query(id, read, deadline.min(io.now + ASK_FOR), io);
}

pub(crate) fn write(id: HostCallId, draft: Draft, fence: Instant, deadline: Instant, io: &mut Io) {
    let (fence, expires) = match io.planted(Bug::UnfencedWrite) {
        false => (fence, deadline.min(io.now + ASK_FOR)),
        true => (Instant::NEVER, io.now + ASK_FOR),
    };
    let (access, kind) = (draft.access.clone(), Kind::Write(Box::new(draft), Basis::Unknown));
    if let Some(operation) = Operation::admit(id, &access, 0, expires, kind, io) {
        io.accounts.in_flight.writes.insert(id, (fence, None));
        quota_grant::send_under_quota(Write(operation), false, io);
    }
}

/// The write's fence has passed without an answer, so the leader may have dropped it.
pub(crate) fn refence(id: HostCallId, later: Instant, io: &mut Io) {
    let Some((fence, rpc)) = io.accounts.in_flight.writes.get_mut(&id) else { return };
    *fence = later;
    if let Some(rpc) = *rpc {
        io.rpcs.refence(rpc, later);
        io.send_rpc(rpc);
    }
}

fn query(id: HostCallId, read: Read, expires: Instant, io: &mut Io) {
    let (access, bytes_max) = (read.access.clone(), read.bytes_max);
    let kind = Kind::Read(Box::new(read));
    if let Some(operation) = Operation::admit(id, &access, bytes_max, expires, kind, io) {
        let (hash, query) = (access.hash(), access.asking(bytes_max));
        super::ask(hash, Op::Query(query), Purpose::Operation(operation), expires, io);
    }
}

fn refuse(id: HostCallId, io: &mut Io) {
    let problem = Code::Overloaded.because("too many key-value operations are under way");
    io.signal(Signal::Answer(id, Err(problem.into())));
}

impl Write {
    pub fn tenant(&self) -> &Name {
        &self.0.tenant
    }

    pub fn is_first_attempt(&self) -> bool {
        matches!(self.0.kind, Kind::Write(_, Basis::Unknown))
    }

    pub fn turn_bytes(&self) -> u64 {
        let Kind::Write(draft, _) = &self.0.kind else { unreachable!("it is one") };
        draft.turn_bytes
    }

    pub fn is_known_to_grow(&self) -> bool {
        matches!(self.0.kind, Kind::Write(_, Basis::Crowded))
    }

    pub fn may_wait(&self, now: Instant) -> bool {
        self.0.may_wait_for_room(now)
    }

    pub fn send(self, quota_bytes: u64, basis: Basis, io: &mut Io) {
        let Write(mut operation) = self;
        let Kind::Write(write, sent_on) = &mut operation.kind else { unreachable!("it is one") };
        *sent_on = basis;
        let (access, claims) = (write.access.clone(), write.claims.clone());
        let (hash, token, expires) = (access.hash(), io.token(), operation.expires);
        let command = Command::KeyValue(KeyValueCommand {
            claims,
            ..KeyValueCommand::new(access, token, quota_bytes)
        });
        let (id, (fence, _)) = (operation.id, io.accounts.in_flight.writes[&operation.id]);
        let guard = match basis {
            Basis::Trial => Guard::FenceAnd(fence, Growth::MayBeNone),
            _ => Guard::Fence(fence),
        };
        let op = Op::Command(command, guard);
        let rpc = super::ask(hash, op, Purpose::Operation(operation), expires, io);
        io.accounts.in_flight.writes.insert(id, (fence, Some(rpc)));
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
        let bytes = OPERATION_BYTES_MIN + torpor_state::size_of(access) + answer_bytes;
        if !in_flight.bytes.has_room_for(&tenant, bytes, IN_FLIGHT_BYTES_MAX) {
            refuse(id, io);
            return None;
        }
        in_flight.bytes.hold(&tenant, bytes);
        Some(Operation { id, tenant, bytes, began: io.now, expires, kind })
    }

    /// Until when it may wait for its turn.
    pub fn turn_by(&self) -> Instant {
        match &self.kind {
            Kind::Read(read) if read.bytes_max > SMALL_BYTES_MAX => {
                self.expires - (self.expires - self.began) / ANSWER_TIME_PARTS
            }
            _ => self.expires,
        }
    }

    /// Its guest keeps half of its time.
    fn may_wait_for_room(&self, now: Instant) -> bool {
        now - self.began < ROOM_WAIT_MAX.min((self.expires - self.began) / 2)
    }

    pub fn end(self, answer: Result<ShardResponse, Silence>, io: &mut Io) {
        let is_over_quota = matches!(
            answer,
            Ok(ShardResponse::Rejected(Problem { code: Code::QuotaExceeded, .. }))
        );
        let may_find_room = match &self.kind {
            Kind::Read(_) => false,
            Kind::Write(_, Basis::Crowded) => self.may_wait_for_room(io.now),
            Kind::Write(draft, basis) => {
                turns::ended(&self.tenant, draft.turn_bytes, io);
                matches!(basis, Basis::Stale | Basis::Trial)
            }
        };
        if is_over_quota && may_find_room {
            io.accounts.in_flight.writes.entry(self.id).and_modify(|(_, rpc)| *rpc = None);
            return quota_grant::send_under_quota(Write(self), true, io);
        }
        io.accounts.in_flight.writes.remove(&self.id);
        io.accounts.in_flight.bytes.release(&self.tenant, self.bytes);
        let result = match answer {
            Ok(ShardResponse::KeyValue(accessed)) => {
                meter::record_growth(&self.tenant, accessed.grown_bytes, self.began, io);
                Ok(HostReply::KeyValue(accessed.reply))
            }
            Ok(ShardResponse::Larger { bytes }) => {
                let Kind::Read(read) = self.kind else { unreachable!("only a read is bounded") };
                let read = Read { bytes_max: bytes + ANSWER_BYTES_USUAL, ..*read };
                return query(self.id, read, self.expires, io);
            }
            _ if is_over_quota && matches!(self.kind, Kind::Write(_, Basis::Unknown)) => {
                let detail =
                    "the tenant's shard did not say in time whether there is room for this";
                Err(Code::ShardUnavailable.because(detail).into())
            }
            _ if is_over_quota && matches!(self.kind, Kind::Write(_, Basis::Crowded)) => {
                Err(Limit::crowded().into())
            }
            Ok(ShardResponse::Rejected(problem)) if io.planted(Bug::DoubtBecomesDenial) => {
                Err(problem.code.because(problem.detail).into())
            }
            Ok(ShardResponse::Rejected(problem)) => Err(problem.with_doubt_in_code().into()),
            Ok(other) => unreachable!("{other:?} answers no key-value operation"),
            Err(Silence::Crowded) => return refuse(self.id, io),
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
