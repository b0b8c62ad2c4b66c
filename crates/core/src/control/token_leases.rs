//! Token leases: a change is made only while the token that asked for it is good.
//!
//! A token lies in its tenant's shard, and a change may wait long for the leader of another. So a change
//! is sent only under a *token lease*: a lease from a check of its token, after which no leader takes it.
//! A revocation is acknowledged only once all token leases from before it have ended. The operator's token
//! is checked at this node, and `torpor cluster rotate` does the waiting.
//!
//! No token lease outlasts its change's expiry. So a node that thaws makes no change which its client has
//! since made elsewhere, and whose receipt may have gone.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::{Code, Instant, Problem};
use torpor_state::map::Hash;
use torpor_state::planted::Bug;
use torpor_state::{Query, ShardResponse};

use super::{Bearer, Control};
use crate::config::{CONTROL_TIMEOUT, LEASE, UPLOAD_TIMEOUT, max_elapsed};
use crate::event::RequestId;
use crate::io::Io;
use crate::shard::rpc::RpcCaller;
use crate::telemetry::note::Note;
use crate::wire::{Op, RpcId};

/// From when a token became void, by any clock.
pub fn token_leases_end_after() -> Duration {
    max_elapsed(LEASE)
}

/// For a change that has expired before it was sent to any leader.
pub fn too_late() -> Problem {
    Code::Overloaded.because("this node came to the request too late, and has not made its change")
}

/// One for each control request that changes something, so the bound on those bounds it.
#[derive(Default)]
pub(crate) struct TokenLeases {
    open: BTreeMap<RequestId, TokenLease>,
    /// That of the operator's present token.
    operator_serial: u64,
}

struct TokenLease {
    bearer: Bearer,
    expires: Instant,
    /// For a tenant's token.
    until: Instant,
    is_void: bool,
    /// With the time when it was asked for.
    check: Option<(RpcId, Instant)>,
    /// The request's latest command.
    command: Option<RpcId>,
}

impl TokenLeases {
    /// Until when a leader may take `command`, if it is sent now.
    pub fn until(&mut self, id: RequestId, command: RpcId, now: Instant) -> Instant {
        let Some(token_lease) = self.open.get_mut(&id) else { return Instant::NEVER };
        token_lease.command = Some(command);
        if let Bearer::Operator { serial } = token_lease.bearer {
            (token_lease.is_void, token_lease.until) = (serial < self.operator_serial, now + LEASE);
        }
        if token_lease.is_void { Instant(0) } else { token_lease.until.min(token_lease.expires) }
    }

    pub fn void_operators_before(&mut self, serial: u64) {
        self.operator_serial = self.operator_serial.max(serial);
    }
}

pub(super) fn open(
    id: RequestId,
    bearer: Bearer,
    expires: Instant,
    io: &mut Io,
) -> Result<(), Problem> {
    let expires = if io.planted(Bug::EndlessChange) { Instant::NEVER } else { expires };
    if io.now >= expires {
        return Err(too_late());
    }
    if !io.planted(Bug::NoTokenLease) {
        let (until, is_void, check, command) = Default::default();
        let token_lease = TokenLease { bearer, expires, until, is_void, check, command };
        io.rpcs.token_leases.open.insert(id, token_lease);
        renew(id, io);
    }
    Ok(())
}

pub(super) fn close(id: RequestId, io: &mut Io) {
    if let Some(TokenLease { check: Some((check, _)), .. }) = io.rpcs.token_leases.open.remove(&id)
    {
        io.rpcs.cancel(check);
    }
}

fn renew(id: RequestId, io: &mut Io) {
    let TokenLease { bearer, until, is_void, check, .. } = &io.rpcs.token_leases.open[&id];
    let is_due = check.is_none() && !is_void && *until < io.now + LEASE / 2;
    let (Bearer::Tenant { tenant, token }, true) = (bearer.clone(), is_due) else { return };
    let shard = io.config.map.shard_of(Hash::of_tenant(&tenant));
    // It ends with its request, which lasts no longer.
    let expires = io.now + UPLOAD_TIMEOUT + 2 * CONTROL_TIMEOUT;
    let check =
        io.ask(shard, Op::Query(Query::Token { tenant, token }), RpcCaller::Control(id), expires);
    io.rpcs.token_leases.open.get_mut(&id).expect("just found").check = Some((check, io.now));
}

/// Returns whether `rpc` was the check of a token. If its leader cannot tell, the next tick asks again.
pub(super) fn take_check(id: RequestId, rpc: RpcId, found: &ShardResponse, io: &mut Io) -> bool {
    let is_good = matches!(found, ShardResponse::Token(_));
    let Some(token_lease) = io.rpcs.token_leases.open.get_mut(&id) else { return false };
    let Some((_, asked)) = token_lease.check.take_if(|(check, _)| *check == rpc) else {
        return false;
    };
    token_lease.is_void =
        !is_good && !matches!(found, ShardResponse::Rejected(it) if it.code != Code::Unauthorized);
    if is_good {
        token_lease.until = asked + LEASE;
        if let Some(command) = token_lease.command.filter(|it| io.rpcs.is_unsent(*it)) {
            io.send_rpc(command);
        }
    }
    true
}

impl Control {
    /// Renews token leases, and refuses each request whose token is void. One that was sent already may
    /// have been taken in time, and so awaits its answer.
    pub(super) fn tick_token_leases(&mut self, io: &mut Io) {
        for id in io.rpcs.token_leases.open.keys().copied().collect::<Vec<_>>() {
            renew(id, io);
            let TokenLease { is_void, command, .. } = io.rpcs.token_leases.open[&id];
            if let Some(command) = command.filter(|it| is_void && io.rpcs.is_unsent(*it)) {
                io.rpcs.cancel(command);
                io.note(Note::WarrantRefused, None);
                let problem =
                    Code::Unauthorized.because("the token became void during the request");
                self.answered(id, command, ShardResponse::Rejected(problem), io);
            }
        }
    }
}
