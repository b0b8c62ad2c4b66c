//! How a tenant's leader divides its quota of concurrent calls between the nodes that run them.
//!
//! Each node says how many calls it has wanted at once, and gets that proportion of the quota. A new
//! leader knows no demands, and has learned them all after one round of asks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::tenant::{KEY_VALUE_BYTES_DEFAULT, Quota};
use torpor_model::{Instant, Name};

use crate::accounts::Standing;
use crate::accounts::standing::SHARE_REFRESH;
use crate::map::{Hash, NodeId};
use crate::state::{Book, Command, LISTED_BOOKS_MAX, Query, TenantAction, TenantQuery};
use crate::wire::Op;

/// A node that has missed one turn to ask still has its calls.
const DEMAND_LASTS: Duration = SHARE_REFRESH.saturating_mul(5).checked_div(2).unwrap();
/// How often a tenant whose storage seems full is counted, while it has calls.
const RECOUNT_EVERY: Duration = Duration::from_secs(10);

/// Holds only tenants with quotas that were asked about within seconds, so the asks bound it.
#[derive(Default)]
pub(super) struct Demands {
    /// Every tenant that may have a quota, unless they are too many to list.
    limited: Option<BTreeSet<Hash>>,
    calls: BTreeMap<Name, BTreeMap<NodeId, (u64, Instant)>>,
    recounted: BTreeMap<Name, Instant>,
    tidied: Instant,
}

impl Demands {
    pub fn new(limited: Option<BTreeSet<Hash>>) -> Demands {
        Demands { limited, ..Demands::default() }
    }

    /// Sees every ask, and answers those about a tenant with no quotas. So a storm of wakes costs
    /// the leader neither a read nor a round of heartbeats for each tenant.
    pub fn foresee(&mut self, op: &Op) -> Option<Standing> {
        let limited = self.limited.as_mut()?;
        match op {
            Op::Query(Query::Tenant { tenant, query: TenantQuery::Standing { .. } }) => {
                return (!limited.contains(&Hash::of_tenant(tenant))).then_some(Standing::USUAL);
            }
            Op::Command(Command::Tenant(command), _) => {
                let limits = matches!(&command.action, TenantAction::Put { quotas, .. } if !quotas.is_empty());
                limited.extend(limits.then(|| command.hash()));
                self.limited.take_if(|limited| limited.len() > LISTED_BOOKS_MAX);
            }
            _ => {}
        }
        None
    }

    pub fn standing(
        &mut self,
        tenant: &Name,
        (node, calls): (NodeId, u64),
        book: &Book,
        now: Instant,
    ) -> Standing {
        let calls_max = book.quota(Quota::ConcurrentCalls).map(|quota| {
            let (demands, calls) = (self.calls.entry(tenant.clone()).or_default(), calls.max(1));
            demands.insert(node, (calls, now));
            let total: u64 = demands.values().map(|(calls, _)| calls).sum();
            (u128::from(quota) * u128::from(calls) / u128::from(total)).max(1) as u64
        });
        let full = book.is_storage_full();
        let recount = full != Some(false) && !self.recounted.contains_key(tenant);
        self.recounted.extend(recount.then(|| (tenant.clone(), now)));
        let quota = book.quota(Quota::KeyValueBytes).unwrap_or(KEY_VALUE_BYTES_DEFAULT);
        Standing { calls_max, key_value_bytes: if full == Some(true) { 0 } else { quota }, recount }
    }

    pub fn tick(&mut self, now: Instant) {
        if now - self.tidied < SHARE_REFRESH / 2 {
            return;
        }
        self.tidied = now;
        self.recounted.retain(|_, at| now - *at < RECOUNT_EVERY);
        self.calls.retain(|_, demands| {
            demands.retain(|_, (_, at)| now - *at < DEMAND_LASTS);
            !demands.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_is_divided_by_demand_and_returns_from_a_silent_node() {
        let (mut demands, mut book) = (Demands::default(), Book::default());
        book.quotas.insert(Quota::ConcurrentCalls, 100);
        let mut share = |node, calls, seconds| {
            let now = Instant(0) + Duration::from_secs(seconds);
            demands.tick(now);
            demands.standing(&"t".parse().unwrap(), (NodeId(node), calls), &book, now).calls_max
        };
        assert_eq!(share(1, 30, 0), Some(100));
        assert_eq!([share(2, 10, 0), share(1, 30, 1)], [Some(25), Some(75)]);
        assert_eq!([share(1, 3000, 2), share(3, 1, 2)], [Some(99), Some(1)]);
        assert_eq!(share(1, 30, 9), Some(100));
    }
}
