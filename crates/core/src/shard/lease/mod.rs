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
use torpor_model::ServiceId;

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
        SubleaseMessage::Grant { .. } => false,
    };
    if ends_holdup && let Some((leader, _)) = io.leader(group) {
        leases.confirm(group, leader, io);
    }
    match message {
        SubleaseMessage::Renew { known, listings, .. } => {
            leases.sublessor.keep_listings(listings, io.now);
            if let Some((record, lease_ends)) = resolver.current(&service, leases, io) {
                leases.sublessor.grant(service, epoch, known, &record, lease_ends, io);
            }
        }
        SubleaseMessage::Confirm { .. } | SubleaseMessage::End => {}
        SubleaseMessage::Grant { generation, record, until } => {
            leases.subleases.granted(&service, epoch.number, generation, record, until, io);
        }
    }
}
