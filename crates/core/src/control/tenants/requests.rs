//! The control requests about tenants: what each asks, and what the answers mean to its client.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use torpor_model::ServiceId;
use torpor_model::api::Page;
use torpor_model::routing::RoutedDomain;
use torpor_model::tenant::{
    AuditEntry, Day, Holdings, ServiceUsage, TenantDay, TenantStanding, TenantState, TenantStatus,
    TenantSummary, TokenId, TokenSummary,
};
use torpor_model::{CallKey, Code, Name};
use torpor_state::map::Hash;
use torpor_state::map::RecoveryEpoch;
use torpor_state::{Item, ShardResponse, Stage, Survey, TenantAction, TenantQuery, Topic};

use super::gathering::{Gathering, count};
use super::{Ending, Heard, Step};
use crate::control::ControlReply;
use crate::control::listing::page;

/// How often an order's client looks whether it is in force.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// `Act` and `Order` get `ControlReply::Stored`, and any other the `TenantReply` of its name. Each `limit` is
/// at least 1.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TenantRequest {
    Act {
        tenant: Name,
        action: TenantAction,
        key: Option<CallKey>,
    },
    /// Answered once every shard has put it in force. A deletion goes on after that.
    Order {
        tenant: Name,
        state: TenantState,
        unix_ms: u64,
        key: Option<CallKey>,
    },
    Tenants {
        after: Option<Name>,
        limit: usize,
    },
    Status {
        tenant: Name,
    },
    /// It counts nothing, unless the tenant's own shard has never heard of it.
    Standing {
        tenant: Name,
    },
    Tokens {
        tenant: Name,
        after: Option<TokenId>,
        limit: usize,
    },
    Usage {
        tenant: Name,
        after: Option<Name>,
        limit: usize,
    },
    /// `after` is the last page's `next`, decoded from hex.
    Audit {
        tenant: Name,
        after: Option<Bytes>,
        limit: usize,
    },
    /// So it is here.
    Days {
        days: RangeInclusive<Day>,
        after: Option<Bytes>,
        limit: usize,
    },
    /// And here. It lists the custom domains of all tenants.
    Domains {
        after: Option<Bytes>,
        limit: usize,
    },
}

/// Each is the JSON body of its answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum TenantReply {
    Tenants(Page<TenantSummary>),
    Status(TenantStatus),
    Standing(TenantStanding),
    Tokens(Page<TokenSummary>),
    Usage(Page<ServiceUsage>),
    Audit(Page<AuditEntry>),
    Days(Page<TenantDay>),
    Domains(Page<RoutedDomain>),
}

pub(super) struct Serving {
    request: TenantRequest,
    counted: Option<Holdings>,
    has_ordered: bool,
}

impl Serving {
    pub fn begin(request: TenantRequest) -> (Serving, Step) {
        let survey = |topic, after: Option<Bytes>, limit| {
            Step::Survey(Survey { topic, after: after.unwrap_or_default(), limit: limit + 1 })
        };
        let step = match request.clone() {
            TenantRequest::Act { tenant, action, key } => Step::Act(tenant, action, key),
            TenantRequest::Tenants { after, limit } => {
                survey(Topic::Tenants, after.map(|name| name.to_string().into()), limit)
            }
            TenantRequest::Days { days, after, limit } => survey(Topic::Days(days), after, limit),
            TenantRequest::Domains { after, limit } => {
                survey(Topic::Domains(Hash(0)..=Hash(u64::MAX)), after, limit)
            }
            TenantRequest::Status { tenant } => count(&tenant, Bytes::new()),
            // A count needs every shard, so it is made only if the tenant's own has never heard of it.
            TenantRequest::Order { tenant, .. } | TenantRequest::Standing { tenant } => {
                Step::of_tenant(&tenant, TenantQuery::Status)
            }
            TenantRequest::Tokens { tenant, after, limit } => {
                Step::of_tenant(&tenant, TenantQuery::Tokens { after, limit: limit + 1 })
            }
            TenantRequest::Usage { tenant, after, limit } => {
                Step::of_tenant(&tenant, TenantQuery::Usage { after, limit: limit + 1 })
            }
            TenantRequest::Audit { tenant, after, limit } => {
                survey(Topic::Audit(tenant), after, limit)
            }
        };
        (Serving { request, counted: None, has_ordered: false }, step)
    }

    /// For when its time is up, and its last RPC `was_sent` or not.
    pub fn may_change(&self, was_sent: bool) -> bool {
        self.has_ordered || was_sent && matches!(self.request, TenantRequest::Act { .. })
    }

    pub fn look_at_order(&self) -> Step {
        let TenantRequest::Order { tenant, .. } = &self.request else {
            unreachable!("only that pauses")
        };
        Step::of_tenant(tenant, TenantQuery::Lifecycle)
    }

    pub fn hear(&mut self, heard: Heard, recovery_epoch: RecoveryEpoch) -> Step {
        let reply = match (&self.request, heard) {
            (_, Heard::ShardResponse(ShardResponse::Lifecycle(it)))
                if it.stage != Some(Stage::Spread) =>
            {
                return Step::End(Ok(Ending::Reply(
                    ControlReply::Stored { created: false }.into(),
                )));
            }
            _ if self.has_ordered => return Step::Pause(LOOK_EVERY),
            (_, Heard::ShardResponse(ShardResponse::Stored { created })) => {
                return Step::End(Ok(Ending::Reply(ControlReply::Stored { created }.into())));
            }
            (
                TenantRequest::Status { tenant }
                | TenantRequest::Standing { tenant }
                | TenantRequest::Order { tenant, .. },
                Heard::Gathered(services),
            ) => {
                let more = services.count_into(tenant, self.counted.get_or_insert_default());
                let is_enough = !matches!(self.request, TenantRequest::Status { .. })
                    && self.counted != Some(Holdings::default());
                return more
                    .filter(|_| !is_enough)
                    .unwrap_or_else(|| Step::of_tenant(tenant, TenantQuery::Status));
            }
            (
                TenantRequest::Status { tenant }
                | TenantRequest::Standing { tenant }
                | TenantRequest::Order { tenant, .. },
                Heard::ShardResponse(ShardResponse::Tenant { created, lifecycle, quotas, usage }),
            ) => {
                let (tenant, holdings) = (tenant.clone(), self.counted.unwrap_or_default());
                if !created && holdings == Holdings::default() && usage.calls == 0 {
                    if self.counted.is_none() {
                        return count(&tenant, Bytes::new());
                    }
                    let problem =
                        Code::NotFound.because(format_args!("there is no tenant {tenant}"));
                    return Step::End(Err(problem));
                }
                if let TenantRequest::Order { state, unix_ms, key, .. } = self.request.clone() {
                    self.has_ordered = true;
                    return Step::Act(
                        tenant,
                        TenantAction::Order { state, unix_ms, recovery_epoch },
                        key,
                    );
                }
                let (ownership, state) = (lifecycle.standing.ownership().number, lifecycle.state());
                match self.request {
                    TenantRequest::Standing { .. } => {
                        TenantReply::Standing(TenantStanding { ownership, state })
                    }
                    _ => TenantReply::Status(TenantStatus {
                        tenant,
                        ownership,
                        state,
                        quotas,
                        holdings,
                        usage,
                    }),
                }
            }
            (TenantRequest::Tenants { limit, .. }, Heard::Gathered(all)) => tenants(all, *limit),
            (TenantRequest::Audit { limit, .. }, Heard::Gathered(all)) => {
                TenantReply::Audit(placed(all, *limit, |it| {
                    if let Item::Audit(it) = it { Some(it) } else { None }
                }))
            }
            (TenantRequest::Days { limit, .. }, Heard::Gathered(all)) => {
                TenantReply::Days(placed(all, *limit, |it| {
                    if let Item::Day(it) = it { Some(*it) } else { None }
                }))
            }
            (TenantRequest::Domains { limit, .. }, Heard::Gathered(all)) => {
                TenantReply::Domains(placed(all, *limit, |it| {
                    let Item::Domain(found) = it else { return None };
                    let (host, ServiceId { tenant, service }) = (found.0, found.1.service);
                    Some(RoutedDomain { host, tenant, service })
                }))
            }
            (
                TenantRequest::Tokens { limit, .. },
                Heard::ShardResponse(ShardResponse::Tokens(tokens)),
            ) => TenantReply::Tokens(page(tokens, *limit, |last| last.id.to_string())),
            (
                TenantRequest::Usage { limit, .. },
                Heard::ShardResponse(ShardResponse::Usage(usage)),
            ) => TenantReply::Usage(page(usage, *limit, |last| last.service.to_string())),
            (request, _) => unreachable!("that does not answer {request:?}"),
        };
        Step::End(Ok(Ending::Reply(ControlReply::Tenant(reply).into())))
    }
}

fn tenants(gathered: Gathering, limit: usize) -> TenantReply {
    let summary = |(place, item): (Bytes, Item)| TenantSummary {
        tenant: String::from_utf8_lossy(&place).parse().expect("only names are stored"),
        in_doubt: item == Item::TenantInDoubt,
    };
    let tenants = gathered.items.into_iter().take(limit + 1).map(summary).collect();
    TenantReply::Tenants(page(tenants, limit, |last| last.tenant.to_string()))
}

/// A page whose cursor is a place.
fn placed<T>(gathered: Gathering, limit: usize, content: fn(Item) -> Option<T>) -> Page<T> {
    let placed: Vec<_> = gathered.items.into_iter().collect();
    let Page { items, next } = page(placed, limit, |(place, _)| format!("{place:x}"));
    let items = items.into_iter().map(|(_, item)| content(item).expect("it is of the topic"));
    Page { items: items.collect(), next }
}
