//! The RPCs that a leader works on, and what it must remember of each.

use std::collections::{BTreeMap, BTreeSet};

use torpor_fair::{Tally, Turn};
use torpor_model::{CallKey, Instant, Name, OutcomeKind, Problem, ServiceId};
use torpor_state::commands::Fence;
use torpor_state::map::NodeId;
use torpor_state::{Command, Demand, Incarnation, Query, TenantQuery, Token};

use super::barrier::Scope;
use super::rejections::Rejections;
use super::replays::Lookup;
use super::storage::Promise;
use crate::shares::OfTenant;
use crate::wire::{Guard, Op, Rpc, RpcId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Requester {
    pub(super) node: NodeId,
    pub(super) incarnation: Incarnation,
    pub(super) rpc: RpcId,
}

impl Requester {
    pub(super) fn new(node: NodeId, incarnation: Incarnation, rpc: RpcId) -> Requester {
        Requester { node, incarnation, rpc }
    }
}

#[derive(Default)]
pub(super) struct Requests {
    /// A repeat of one of these is ignored.
    pub open: BTreeMap<Requester, (Subject, Option<Scope>, Option<Promise>)>,
    /// Those of them that are about calls, and those that are key-value operations.
    pub calls: Tally,
    pub accesses: Tally,
    /// The claims among them whose keys are being read.
    pub lookups: BTreeMap<Requester, Lookup>,
    /// The room of the large commands among them, until those are applied.
    pub turns: BTreeMap<Requester, Turn>,
    /// The fences of the writes among those.
    pub fences: BTreeSet<(Instant, Requester)>,
    /// What those writes may add, for each tenant with any that may add something.
    pub growth_bytes: BTreeMap<Name, u64>,
    pub rejected: Rejections,
}

pub(super) struct Rejection {
    pub tenant: Name,
    pub problem: Problem,
}

impl OfTenant for Rejection {
    fn tenant(&self) -> &Name {
        &self.tenant
    }
}

pub(super) enum Subject {
    Change {
        tenant: Name,
    },
    /// `claim` is the token that the requester wants the key claimed for.
    Call {
        service: ServiceId,
        key: CallKey,
        claim: Option<Token>,
        /// The outcome that the request carries, and for which token.
        offer: Option<(Token, OutcomeKind)>,
    },
    Access {
        tenant: Name,
        fence: Instant,
        growth_bytes: u64,
    },
    QuotaGrant {
        tenant: Name,
        calls: Demand,
    },
    Other,
}

impl Requests {
    pub fn new(rejections_max: usize) -> Requests {
        Requests { rejected: Rejections::new(rejections_max), ..Requests::default() }
    }

    pub fn len(&self) -> usize {
        self.open.len() + self.rejected.len()
    }

    pub fn is_open(&self, requester: Requester) -> bool {
        self.open.contains_key(&requester)
    }

    pub fn scope(&self, requester: Requester) -> Option<Scope> {
        self.open[&requester].1
    }

    pub fn offer(&self, requester: Requester) -> Option<(Token, OutcomeKind)> {
        let (Subject::Call { offer, .. }, ..) = self.open.get(&requester)? else { return None };
        *offer
    }

    pub fn remember(&mut self, requester: Requester, rpc: &Rpc) {
        let subject = Subject::of(rpc);
        match &subject {
            Subject::Call { service, .. } => self.calls.add(&service.tenant),
            Subject::Access { tenant, fence, growth_bytes } => {
                if *growth_bytes > 0 {
                    *self.growth_bytes.entry(tenant.clone()).or_default() += growth_bytes;
                }
                self.accesses.add(tenant);
                self.fences.insert((*fence, requester));
            }
            _ => {}
        }
        self.open.insert(requester, (subject, Scope::of(&rpc.op), Promise::of(&rpc.op)));
    }

    pub fn forget(&mut self, requester: Requester) {
        self.turns.remove(&requester);
        match self.open.remove(&requester).map(|(subject, ..)| subject) {
            Some(Subject::Call { service, .. }) => self.calls.remove(&service.tenant),
            Some(Subject::Access { tenant, fence, growth_bytes }) => {
                match self.growth_bytes.get_mut(&tenant) {
                    Some(sum) if *sum > growth_bytes => *sum -= growth_bytes,
                    _ => _ = self.growth_bytes.remove(&tenant),
                }
                self.accesses.remove(&tenant);
                self.fences.remove(&(fence, requester));
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.rejected.tick(now);
    }
}

impl Subject {
    fn of(rpc: &Rpc) -> Subject {
        let op = &rpc.op;
        let call = |service: &ServiceId, key: &CallKey, claim| Subject::Call {
            service: service.clone(),
            key: key.clone(),
            claim,
            offer: op.offered().map(|(token, recorded)| (token, recorded.outcome.kind())),
        };
        match op {
            Op::Command(Command::Change(it), _) => {
                Subject::Change { tenant: it.service.tenant.clone() }
            }
            Op::Command(Command::Begin(it), _) => call(&it.service, &it.key, Some(it.token)),
            Op::Command(Command::Finish(it), _) => call(&it.service, &it.key, None),
            Op::Query(Query::Call { service, key } | Query::LargeCall { service, key, .. }) => {
                call(service, key, None)
            }
            Op::Query(Query::Tenant { tenant, query: TenantQuery::QuotaGrant { calls } }) => {
                Subject::QuotaGrant { tenant: tenant.clone(), calls: *calls }
            }
            _ => accessor(op).map_or(Subject::Other, |tenant| Subject::Access {
                tenant: tenant.clone(),
                fence: write_fence(rpc),
                growth_bytes: match op {
                    Op::Command(Command::KeyValue(write), _) if write.quota_bytes > 0 => {
                        write.access.growth_bytes_max()
                    }
                    _ => 0,
                },
            }),
        }
    }
}

/// The tenant for which it reads or writes a service's data.
pub(super) fn accessor(op: &Op) -> Option<&Name> {
    match op {
        Op::Command(command, guard) => {
            let description = command.describe();
            description.tenant.filter(|_| is_write(description.fence, guard))
        }
        Op::Query(Query::KeyValue { access, .. }) => Some(&access.service.tenant),
        Op::Query(_) => None,
    }
}

/// Whatever comes with a fence is a write, unless [`Leader::check`](super::Leader::check) has a rule for it.
fn is_write(fence: Fence, guard: &Guard) -> bool {
    match fence {
        Fence::Write => true,
        Fence::None => guard.fence().is_some(),
        Fence::Claim(_) | Fence::Outcome(_) => false,
    }
}

/// From then on, somebody may have been told that the write will not come any more.
pub(super) fn write_fence(rpc: &Rpc) -> Instant {
    match &rpc.op {
        Op::Command(command, guard) if is_write(command.describe().fence, guard) => {
            guard.fence().map_or(Instant::NEVER, |fence| fence.min(rpc.expires))
        }
        Op::Command(..) | Op::Query(_) => Instant::NEVER,
    }
}
