//! How a tenant's leader divides its quota of concurrent calls between the nodes that run them.
//!
//! Each node says how many calls it has wanted at once, and gets that proportion of the quota. A new
//! leader knows no demands, and has learned them all after one round of asks.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::tenant::{KEY_VALUE_BYTES_DEFAULT, Quota};
use torpor_model::{Instant, Name};

use crate::accounts::Standing;
use crate::accounts::standing::SHARE_REFRESH;
use crate::map::NodeId;
use crate::state::Book;

/// A node that has missed one turn to ask still has its calls.
const DEMAND_LASTS: Duration = SHARE_REFRESH.saturating_mul(5).checked_div(2).unwrap();
/// How often a tenant whose storage seems full is counted, while it has calls.
const RECOUNT_EVERY: Duration = Duration::from_secs(10);

/// Holds only tenants with quotas that were asked about within seconds, so the asks bound it.
#[derive(Default)]
pub(super) struct Demands {
    calls: BTreeMap<Name, BTreeMap<NodeId, (u64, Instant)>>,
    recounted: BTreeMap<Name, Instant>,
    tidied: Instant,
}

impl Demands {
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
