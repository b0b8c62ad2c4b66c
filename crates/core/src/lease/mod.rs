//! Route leases: calls run on a fresh generation with no round trip per call.
//!
//! A holder answers for a shard only under a lease from its leader, and only with routes at least as
//! new as the lease's log index. The leader acknowledges a change only when no lease with an older
//! index can still be in use. The holder counts from when it asked and the leader from when it
//! granted, each allowing for drift, so the holder's view always ends first.

mod grantor;
mod holder;

pub(crate) use grantor::Grantor;
pub(crate) use holder::{LeaseRun, RouteLeases};
