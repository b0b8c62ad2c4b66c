//! A guest's key-value operation, on its way to the leader of its service's shard and back.
//!
//! A read is a query, so the leader confirms its leadership first. A write carries a token, which
//! makes it count once however often it is sent, and a fence: the leader drops it after that. So what a
//! stale activation has under way is dropped, or ahead in the log of all that began after its failure.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_fair::may_take;
use torpor_model::host_call::{HostCallId, HostReply};
use torpor_model::{Code, Instant, Name, Problem};
use torpor_state::map::NodeId;
use torpor_state::planted::Bug;
use torpor_state::{Access, Command, KeyValueCommand, Query, ShardResponse, WriteClaim};

use super::large_reads::{LargeReads, Way};
use super::{Purpose, Silence, meter, quota_grant};
use crate::io::{Io, Signal};
use crate::wire::{Guard, Op, RpcId};

/// Outlasts an election, and leaves most guests time to answer for themselves.
const ASK_FOR: Duration = Duration::from_secs(5);
/// For all operations under way on a node. Beyond a tenant's share of it: `overloaded`.
const IN_FLIGHT_BYTES_MAX: usize = 32 << 20;
/// What an operation weighs apart from its keys and values.
const OPERATION_BYTES_MIN: usize = 1 << 10;
/// A read first takes room for this much. One whose answer is larger takes room for that, and asks again.
const ANSWER_BYTES_USUAL: usize = 8 << 10;
/// A large read that waits for its turn leaves this part of its time for the answer.
const ANSWER_TIME_PARTS: u32 = 5;

#[derive(Default)]
pub(super) struct InFlight {
    bytes_by_tenant: BTreeMap<Name, usize>,
    bytes: usize,
    /// Each write's latest fence, and its RPC once its quota is known.
    writes: BTreeMap<HostCallId, (Instant, Option<RpcId>)>,
    large_reads: LargeReads<Operation>,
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
    Read(Box<Read>),
    /// Kept so that it can be sent again, if a stale quota refuses it.
    Write(Box<(Access, Option<WriteClaim>)>, Basis),
}

/// Kept so that it can be asked again, with room for a larger answer.
struct Read {
    access: Access,
    bytes_max: usize,
    /// The other node that has said how large the answer is. The read takes its turn there.
    leader: Option<NodeId>,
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
    let read = Read { access, bytes_max: ANSWER_BYTES_USUAL, leader: None };
    query(id, read, deadline.min(io.now + ASK_FOR), io);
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
    let (access, bytes_max, leader) = (read.access.clone(), read.bytes_max, read.leader);
    let kind = Kind::Read(Box::new(read));
    let Some(operation) = Operation::admit(id, &access, bytes_max, expires, kind, io) else {
        return;
    };
    let Some(leader) = leader else { return operation.ask_read(io) };
    let way = (access.service.tenant, leader);
    io.accounts.in_flight.large_reads.push(way.clone(), bytes_max, operation);
    ask_large_reads(&way, io);
}

fn ask_large_reads(way: &Way, io: &mut Io) {
    while let Some(operation) = io.accounts.in_flight.large_reads.next(way) {
        operation.ask_read(io);
    }
}

/// Ends the large reads whose turn comes too late. Each would free its turn with its answer on the way.
pub(super) fn expire_waiting(io: &mut Io) {
    let now = io.now;
    let is_late = |it: &Operation| now >= it.expires - (it.expires - it.began) / ANSWER_TIME_PARTS;
    for operation in io.accounts.in_flight.large_reads.take_waiting(is_late) {
        operation.give_room_back(io);
        refuse(operation.id, io);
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

    pub fn send(self, quota_bytes: u64, basis: Basis, io: &mut Io) {
        let Write(mut operation) = self;
        let Kind::Write(write, sent_on) = &mut operation.kind else { unreachable!("it is one") };
        *sent_on = basis;
        let (access, claim) = (**write).clone();
        let (hash, token, expires) = (access.hash(), io.token(), operation.expires);
        let command = Command::KeyValue(KeyValueCommand { access, token, quota_bytes, claim });
        let (id, (fence, _)) = (operation.id, io.accounts.in_flight.writes[&operation.id]);
        let op = Op::Command(command, Guard::Fence(fence));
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
        let held = in_flight.bytes_by_tenant.get(&tenant).copied().unwrap_or(0);
        let bytes = OPERATION_BYTES_MIN + torpor_state::size_of(access) + answer_bytes;
        if !may_take(held, IN_FLIGHT_BYTES_MAX.saturating_sub(in_flight.bytes + bytes)) {
            refuse(id, io);
            return None;
        }
        in_flight.bytes_by_tenant.insert(tenant.clone(), held + bytes);
        in_flight.bytes += bytes;
        Some(Operation { id, tenant, bytes, began: io.now, expires, kind })
    }

    fn ask_read(self, io: &mut Io) {
        let Kind::Read(read) = &self.kind else { unreachable!("it is one") };
        let (hash, expires) = (read.access.hash(), self.expires);
        let query = Query::KeyValue { access: read.access.clone(), bytes_max: read.bytes_max };
        super::ask(hash, Op::Query(query), Purpose::Operation(self), expires, io);
    }

    fn give_room_back(&self, io: &mut Io) {
        let in_flight = &mut io.accounts.in_flight;
        in_flight.writes.remove(&self.id);
        in_flight.bytes -= self.bytes;
        let held = in_flight.bytes_by_tenant.get_mut(&self.tenant).expect("it was added");
        *held -= self.bytes;
        if *held == 0 {
            in_flight.bytes_by_tenant.remove(&self.tenant);
        }
    }

    pub fn end(self, answer: Result<ShardResponse, Silence>, io: &mut Io) {
        let is_over_quota = matches!(
            answer,
            Ok(ShardResponse::Rejected(Problem { code: Code::QuotaExceeded, .. }))
        );
        if is_over_quota && matches!(self.kind, Kind::Write(_, Basis::Stale)) {
            io.accounts.in_flight.writes.entry(self.id).and_modify(|(_, rpc)| *rpc = None);
            return quota_grant::send_under_quota(Write(self), true, io);
        }
        self.give_room_back(io);
        if let Kind::Read(read) = &self.kind
            && let Some(leader) = read.leader
        {
            let way = (self.tenant.clone(), leader);
            io.accounts.in_flight.large_reads.ended(&way, read.bytes_max);
            ask_large_reads(&way, io);
        }
        let result = match answer {
            Ok(ShardResponse::KeyValue(accessed)) => {
                meter::record_growth(&self.tenant, accessed.grown_bytes, self.began, io);
                Ok(HostReply::KeyValue(accessed.reply))
            }
            Ok(ShardResponse::Larger { bytes }) => {
                let Kind::Read(read) = self.kind else { unreachable!("only a read is bounded") };
                let leader = io.leader(io.shard_of(&read.access.service)).map(|(node, _)| node);
                let leader = leader.filter(|node| *node != io.config.node);
                let read = Read { bytes_max: bytes + ANSWER_BYTES_USUAL, leader, ..*read };
                return query(self.id, read, self.expires, io);
            }
            _ if is_over_quota && matches!(self.kind, Kind::Write(_, Basis::Unknown)) => {
                let detail =
                    "the tenant's shard did not say in time whether there is room for this";
                Err(Code::ShardUnavailable.because(detail).into())
            }
            Ok(ShardResponse::Rejected(problem)) => Err(problem.into()),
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
