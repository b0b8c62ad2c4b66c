//! The acknowledgment's barrier: no answer leaves while a route change that it could show is not in
//! force on every node that may answer calls.
//!
//! The rule goes by what was asked, and never by what was found. So it covers a rejection, and a
//! service that is missing from a list, like any generation that an answer names. A change counts
//! from its proposal on, because a query can read it before the leader hears that it was applied.

use std::collections::BTreeMap;

use torpor_state::map::Hash;
use torpor_state::{Query, ShardResponse, Survey, Topic, commands};

use super::Requester;
use crate::wire::Op;

/// The services whose route changes an answer could show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scope {
    Service { tenant: Hash, service: Hash },
    Tenant(Hash),
    Shard,
}

impl Scope {
    /// None for an RPC that reads no route, and so waits for none. A query that is not named here waits
    /// for all, which costs it up to a lease while a replica is silent.
    pub fn of(op: &Op) -> Option<Scope> {
        let one = |id: &torpor_model::ServiceId| Scope::Service {
            tenant: Hash::of_tenant(&id.tenant),
            service: Hash::of_service(id),
        };
        match op {
            Op::Command(command, _) => match command.describe().barrier {
                commands::Barrier::None => None,
                commands::Barrier::Service(service) => Some(one(service)),
                commands::Barrier::Tenant(tenant) => Some(Scope::Tenant(Hash::of_tenant(tenant))),
                commands::Barrier::Shard => Some(Scope::Shard),
            },
            Op::Query(
                Query::Growth(change) | Query::GrowthWithin(change, _) | Query::Recipe(change),
            ) => Some(one(&change.service)),
            Op::Query(
                Query::Generations { service, .. }
                | Query::Life { service }
                | Query::Schedules { service },
            ) => Some(one(service)),
            Op::Query(
                Query::Services { tenant, .. }
                | Query::Survey(Survey {
                    topic: Topic::Holdings(tenant) | Topic::Recount(tenant) | Topic::Audit(tenant),
                    ..
                }),
            ) => Some(Scope::Tenant(Hash::of_tenant(tenant))),
            Op::Query(Query::Survey(survey)) if survey.topic.is_of_refresh() => None,
            // A backup's later pages are of the state that its first one showed.
            Op::Query(Query::Page(cursor)) if cursor.after.is_some() => None,
            Op::Query(
                Query::Call { .. }
                | Query::LargeCall { .. }
                | Query::KeyValue { .. }
                | Query::Writes { .. }
                | Query::FormerSecrets { .. }
                | Query::Token { .. }
                | Query::Tenant { .. }
                | Query::Code { .. }
                | Query::Upload(_)
                | Query::Name(_)
                | Query::Bind(_)
                | Query::Certificates(_)
                | Query::Domains { .. }
                | Query::Map,
            ) => None,
            Op::Query(_) => Some(Scope::Shard),
        }
    }

    fn overlaps(self, other: Scope) -> bool {
        use Scope::{Service, Shard, Tenant};
        match (self, other) {
            (Shard, _) | (_, Shard) => true,
            (Service { .. }, Service { .. }) => self == other,
            (Service { tenant, .. } | Tenant(tenant), Service { tenant: it, .. } | Tenant(it)) => {
                tenant == it
            }
        }
    }
}

pub(super) struct Answer {
    pub requester: Requester,
    pub found: ShardResponse,
    pub scope: Scope,
}

/// Each change and each answer here is an open request, so the leader's bound on those bounds it.
pub(super) struct Barrier {
    /// The changes that are proposed and not yet in force, by index.
    changes: BTreeMap<u64, Change>,
}

struct Change {
    scope: Scope,
    /// The answers for which this is the newest change that they could show.
    held: Vec<Answer>,
}

impl Barrier {
    /// A new leader cannot tell what its predecessors changed last, so its first entry stands for
    /// a change to every service.
    pub fn new(first_index: u64) -> Barrier {
        let mut barrier = Barrier { changes: BTreeMap::new() };
        barrier.proposed(first_index, Scope::Shard);
        barrier
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn proposed(&mut self, index: u64, scope: Scope) {
        self.changes.insert(index, Change { scope, held: Vec::new() });
    }

    /// Returns the answers that waited only for this entry, if it has changed no route after all.
    pub fn applied(&mut self, index: u64, changed_route: bool) -> Vec<Answer> {
        if changed_route {
            assert!(
                self.changes.contains_key(&index),
                "a command that changes a route has a scope"
            );
            return Vec::new();
        }
        let held = self.changes.remove(&index).map_or(Vec::new(), |change| change.held);
        held.into_iter().filter_map(|answer| self.pass(answer, index)).collect()
    }

    /// Takes an answer that shows no entry after `horizon`, and returns it if it may leave now.
    pub fn pass(&mut self, answer: Answer, horizon: u64) -> Option<Answer> {
        let mut newest_first = self.changes.range_mut(..=horizon).rev();
        let Some((_, change)) = newest_first.find(|(_, it)| it.scope.overlaps(answer.scope)) else {
            return Some(answer);
        };
        change.held.push(answer);
        None
    }

    /// Takes the oldest change if it is in force, with the answers that may now leave.
    pub fn pop_settled(&mut self, settled: u64) -> Option<(u64, Vec<Answer>)> {
        let (index, change) =
            self.changes.first_entry().filter(|it| *it.key() <= settled)?.remove_entry();
        Some((index, change.held))
    }
}
