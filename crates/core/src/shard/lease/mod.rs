//! Route leases: calls run on a fresh generation with no round trip per call.
//!
//! A holder answers for a shard only under a lease from its leader, and only with routes at least as
//! new as the lease's log index. The leader acknowledges a change only when no lease with an older
//! index can still be in use. The holder counts from when it asked and the leader from when it
//! granted, each allowing for drift, so the holder's view always ends first.
//!
//! A hot service also runs on *sublease holders*: entries that are no replicas. Each takes a *sublease* for
//! that one service from any replica, which then confirms a change only once the sublease holder has.

mod claims;
mod deletions;
mod grantor;
mod holder;
mod interim;
mod parent;
mod subleases;
mod sublessor;

use std::time::Duration;

pub use claims::Claim;
pub(crate) use claims::{HeldClaims, renew_claims};
pub(crate) use grantor::Grantor;
pub use holder::LeaseRun;
pub(crate) use holder::RouteLeases;
pub(crate) use parent::ParentLeases;
pub(crate) use sublessor::SubleaseEpoch;
use torpor_model::tenant::TenantState;
use torpor_model::{Generation, Problem, ServiceId};
use torpor_state::disk::ReadId;
use torpor_state::{ShardResponse, Standing};

use crate::call::Resolver;
use crate::io::Io;
use crate::wire::SubleaseMessage;

/// A lease is renewed at this age, which leaves most of it for an election and the first commit after it.
const RENEW_AFTER: Duration = Duration::from_millis(150);
/// How long a sublease holder can do without replicas, and how long a change waits for a silent sublease holder.
const SUBLEASE: Duration = Duration::from_secs(1);

/// Takes a message between a sublease holder and a replica, at either end.
pub(crate) fn receive_sublease(
    service: ServiceId,
    epoch: SubleaseEpoch,
    message: SubleaseMessage,
    leases: &mut RouteLeases,
    resolver: &mut Resolver,
    io: &mut Io,
) {
    let group = io.shard_of(&service);
    let ends_holdup = match message {
        SubleaseMessage::Renew { floor, .. } | SubleaseMessage::Confirm { floor } => {
            leases.sublessor.confirm(epoch, floor)
        }
        SubleaseMessage::End => leases.sublessor.end(&service, epoch),
        SubleaseMessage::Grant { .. }
        | SubleaseMessage::Prolong { .. }
        | SubleaseMessage::Declined => false,
    };
    if ends_holdup && let Some((leader, _)) = io.leader(group) {
        leases.confirm(group, leader, io);
    }
    match message {
        SubleaseMessage::Renew { known, listings, floor } => {
            leases.sublessor.keep_listings(listings, io.now);
            if let Some((record, lease_ends)) = resolver.current(&service, leases, io) {
                leases.sublessor.grant(service, epoch, known, &record, lease_ends, io);
            } else if floor == Generation(0) {
                // No call runs under it yet, and it will ask again.
            } else if leases.current(group, io.now).is_some() {
                leases.sublessor.await_route(service, epoch, known, io.now);
            } else {
                epoch.tell(&service, SubleaseMessage::Declined, io);
            }
        }
        SubleaseMessage::Confirm { .. } | SubleaseMessage::End => {}
        SubleaseMessage::Grant { generation, record, until } => {
            leases.subleases.granted(&service, epoch.number, generation, record, until, io);
        }
        // There is no such generation, so nothing starts under it.
        SubleaseMessage::Prolong { until } => {
            leases.subleases.granted(&service, epoch.number, Generation(0), None, until, io);
        }
        SubleaseMessage::Declined => leases.subleases.declined(&service, epoch.number),
    }
}

/// Gives the resolver what it has read, and answers the renewals of subleases that waited for that.
pub(crate) fn route_read(
    read: ReadId,
    service: &ServiceId,
    found: ShardResponse,
    leases: &mut RouteLeases,
    resolver: &mut Resolver,
    io: &mut Io,
) {
    let is_suspended = matches!(&found, ShardResponse::Rejected(it) if is_suspension(it, service));
    resolver.read(read, service, found, leases, io);
    for (epoch, known) in leases.sublessor.take_awaiting(service) {
        let run = leases.current(io.shard_of(service), io.now).filter(|_| is_suspended);
        if let Some(ends) = run.and_then(|run| leases.ends(run, io.now)) {
            leases.sublessor.prolong(service, epoch, ends, io);
        } else if let Some((record, lease_ends)) = resolver.current(service, leases, io) {
            leases.sublessor.grant(service.clone(), epoch, known, &record, lease_ends, io);
        } else {
            epoch.tell(service, SubleaseMessage::Declined, io);
        }
    }
}

/// A deletion has the same code, and does end calls.
fn is_suspension(refusal: &Problem, service: &ServiceId) -> bool {
    let suspended = Standing { state: TenantState::Suspended, ..Standing::default() };
    suspended.refusal(&service.tenant).as_ref() == Some(refusal)
}
