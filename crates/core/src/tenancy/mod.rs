//! What a node does for the tenants whose calls it runs: it meters them, holds them to their
//! quotas, and takes their guests' key-value operations to the right leader.
//!
//! A call waits for none of this, unless it would pass its node's share of a quota. Nothing is kept for a
//! tenant that has had no call for a minute.

pub(crate) mod channels;
pub(crate) mod cpu;
pub(crate) mod key_value;
pub(crate) mod limited;
pub(crate) mod meter;
pub(crate) mod quota_grant;
pub(crate) mod rate;
mod reading;
pub(crate) mod share;

use torpor_model::host_call::HostCallId;
use torpor_model::{Instant, Name};
use torpor_state::ShardResponse;
use torpor_state::map::Hash;

use self::key_value::{InFlight, Operation};
use self::limited::Limited;
use self::meter::Meter;
pub use self::meter::UsageSteps;
use self::quota_grant::QuotaGrants;
use self::rate::Rates;
use self::reading::ReadHabits;
use crate::config::TICK;
use crate::io::Io;
use crate::shard::rpc::RpcCaller;
use crate::timed::Timed;
use crate::wire::{Op, RpcId};

#[derive(Default)]
pub(crate) struct Accounts {
    quota_grants: QuotaGrants,
    pub meter: Meter,
    in_flight: InFlight,
    /// Each of the three above bounds its own.
    rpcs: Timed<RpcId, Purpose>,
    limited: Limited,
    rates: Rates,
    cpu: cpu::CpuUse,
    pub channels: channels::ChannelUse,
    pub read_habits: ReadHabits,
}

impl Accounts {
    /// Whether all usage has reached its shards.
    pub fn are_settled(&self) -> bool {
        self.meter.is_empty()
    }

    /// The host call that an RPC is for, if any.
    pub fn host_call_of(&self, rpc: RpcId) -> Option<HostCallId> {
        let Purpose::Operation(operation) = self.rpcs.get(rpc)? else { return None };
        Some(operation.id)
    }
}

enum Purpose {
    QuotaGrant(Name),
    Report(Name),
    Operation(Operation),
}

/// Why an RPC has no answer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Silence {
    /// It has waited too long for its turn.
    Crowded,
    Unsent,
    Unanswered,
}

fn ask(hash: Hash, op: Op, purpose: Purpose, expires: Instant, io: &mut Io) -> RpcId {
    let id = io.ask(io.config.map.shard_of(hash), op, RpcCaller::Account, expires);
    let due = if let Purpose::Operation(it) = &purpose { it.turn_by() } else { expires };
    io.accounts.rpcs.insert(id, due, purpose);
    id
}

pub(crate) fn answered(id: RpcId, found: ShardResponse, io: &mut Io) {
    let purpose = io.accounts.rpcs.remove(id).expect("an RPC is cancelled with its purpose");
    end(purpose, Ok(found), io);
}

fn end(purpose: Purpose, answer: Result<ShardResponse, Silence>, io: &mut Io) {
    match purpose {
        Purpose::QuotaGrant(tenant) => quota_grant::learn(&tenant, answer.ok(), io),
        Purpose::Report(tenant) => meter::reported(tenant, answer, io),
        Purpose::Operation(operation) => operation.end(answer, io),
    }
}

pub(crate) fn tick(io: &mut Io) {
    while let Some((id, purpose)) = io.accounts.rpcs.pop_due(io.now) {
        if matches!(&purpose, Purpose::QuotaGrant(tenant) if quota_grant::may_be_answered(tenant, io))
        {
            io.accounts.rpcs.insert(id, io.now + TICK / 2, purpose);
            continue;
        }
        if let Purpose::Operation(operation) = &purpose
            && io.now < operation.expires
        {
            if io.rpcs.awaits_turn(id) {
                io.rpcs.cancel(id);
                end(purpose, Err(Silence::Crowded), io);
            } else {
                io.accounts.rpcs.insert(id, operation.expires, purpose);
            }
            continue;
        }
        let unsent = if io.rpcs.awaits_turn(id) { Silence::Crowded } else { Silence::Unsent };
        end(purpose, Err(if io.rpcs.cancel(id) { Silence::Unanswered } else { unsent }), io);
    }
    io.accounts.quota_grants.forget_idle(io.now);
    io.accounts.rates.tick(io.now);
    cpu::tick(io);
    channels::tick(io);
    limited::tick(io);
    meter::report(io);
}
