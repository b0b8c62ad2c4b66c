//! How a tenant's leader divides its quotas on calls between the nodes that run them.
//!
//! Each node says how many calls it runs and wants. While the quota has room for all, each gets that
//! and a part of the rest. Otherwise those that want most get equal shares, and a share grows only as
//! others' calls end. A new leader knows no demands, and has learned them all after one round of RPCs.
//!
//! It also sums up the room that the nodes' calls with keys have reserved, for all shards to leave alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::tenant::{KEY_VALUE_BYTES_DEFAULT, Quota};
use torpor_model::{Instant, Name};
use torpor_state::map::{Hash, NodeId, RecoveryEpoch};
use torpor_state::{
    Command, Demand, LISTED_ACCOUNTS_MAX, Query, QuotaAccount, QuotaGrant, Share, TenantAction,
    TenantQuery,
};

use super::Leader;
use crate::tenancy::quota_grant::{QUOTA_REFRESH, RESERVED_REFRESH, SHARE_REFRESH};
use crate::tenancy::share::BURST_CALLS;
use crate::wire::Op;

/// A node that has missed one turn to ask still has its calls.
const DEMAND_LASTS: Duration = SHARE_REFRESH.saturating_mul(5).checked_div(2).unwrap();
/// The same for its connections, of which it tells less often while their number stays the same.
const CONNECTIONS_LAST: Duration = QUOTA_REFRESH.saturating_mul(3);
/// How often a tenant whose storage may be full is counted, while it has calls.
const RECOUNT_EVERY: Duration = Duration::from_secs(10);
/// While its account is in doubt, it is counted up to so many times in that span, one after another. Its
/// growth waits so long for each count, which then leaves less doubt than the last.
const RECOUNTS_MAX: u32 = 4;
const RECOUNT_WAIT: Duration = Duration::from_millis(250);

/// Holds only tenants with quotas that were asked about within seconds, so the RPCs bound it.
#[derive(Default)]
pub(super) struct Demands {
    /// Every tenant that may have a quota, unless they are too many to list.
    limited: Option<BTreeSet<Hash>>,
    calls: BTreeMap<Name, BTreeMap<NodeId, Holding>>,
    /// How many calls or how much CPU or how many deliveries each node wants in a second, and when it said so.
    rates: BTreeMap<(Name, Quota), BTreeMap<NodeId, (u64, Instant)>>,
    /// Each node's claims and writes, and when it told of them.
    reserved: BTreeMap<Name, BTreeMap<NodeId, (Demand, Instant)>>,
    /// The connections that each node has and may keep, and when it said so.
    connections: BTreeMap<Name, BTreeMap<NodeId, (u64, Instant)>>,
    /// When a node first asked for the quota grant of a tenant that has a quota on storage.
    first_asked: Option<Instant>,
    recounted: BTreeMap<Name, Recounts>,
    tidied: Instant,
}

/// When a tenant's latest counts began.
struct Recounts {
    first: Instant,
    last: Instant,
    begun: u32,
    /// The number of the census before the last of them.
    after_census: u64,
    was_full: bool,
}

struct Holding {
    wanted: u64,
    /// What the node runs, or was given and wants. No other node is given these.
    held: u64,
    /// Its share, with the slack.
    given: u64,
    at: Instant,
}

/// The most that a node may have beside others with these `wants`: an equal part of what the modest ones leave.
fn fair_level(quota: u64, mut wants: Vec<u64>) -> u64 {
    wants.sort_unstable();
    let (mut left, mut rivals) = (quota, wants.len() as u64 + 1);
    for want in wants {
        if want <= left / rivals {
            (left, rivals) = (left - want, rivals - 1);
        }
    }
    left.div_ceil(rivals).max(1)
}

/// What the node wants, and an equal part of what nobody wants.
fn rate_share(quota: u64, wanted: u64, others: Vec<u64>) -> u64 {
    let spare =
        quota.saturating_sub(wanted + others.iter().sum::<u64>()) / (others.len() as u64 + 1);
    (wanted + spare).clamp(1, fair_level(quota, others))
}

/// The share of a node that wants `wanted` calls, beside what the `others` want and hold.
fn share(quota: u64, wanted: u64, others: &BTreeMap<NodeId, Holding>) -> Share {
    let level = fair_level(quota, others.values().map(|other| other.wanted).collect());
    let nodes = others.len() as u64 + 1;
    let elsewhere = others.values().map(|other| other.held).sum();
    let most = level.min(quota.saturating_sub(elsewhere)).max(1);
    // Slack spares a node most waits. It is kept from no other that wants it, so it must be small.
    let given = others.values().map(|other| other.given.max(other.held)).sum::<u64>();
    let slack = (quota.saturating_sub(given + wanted) / (2 * nodes)).min(wanted.max(BURST_CALLS));
    Share { quota, calls: (wanted + slack).clamp(1, most), is_capped: wanted > most, elsewhere }
}

impl Leader {
    pub(crate) fn limited_tenants(&self) -> Option<&BTreeSet<Hash>> {
        self.demands.limited.as_ref()
    }
}

impl Demands {
    pub fn new(limited: Option<BTreeSet<Hash>>) -> Demands {
        Demands { limited, ..Demands::default() }
    }

    /// Sees every RPC, and answers those about a tenant with no quotas. So a storm of wakes costs
    /// the leader neither a read nor a round of heartbeats for each tenant.
    pub fn foresee(&mut self, op: &Op) -> Option<QuotaGrant> {
        let limited = self.limited.as_mut()?;
        match op {
            Op::Query(Query::Tenant { tenant, query: TenantQuery::QuotaGrant { .. } }) => {
                return (!limited.contains(&Hash::of_tenant(tenant))).then_some(QuotaGrant::USUAL);
            }
            Op::Command(Command::Tenant(command), _) => {
                let limits = matches!(&command.action, TenantAction::Put { quotas, .. } if !quotas.is_empty());
                limited.extend(limits.then(|| command.hash()));
                self.limited.take_if(|limited| limited.len() > LISTED_ACCOUNTS_MAX);
            }
            _ => {}
        }
        None
    }

    pub fn quota_grant(
        &mut self,
        tenant: &Name,
        (node, demand): (NodeId, Demand),
        account: &QuotaAccount,
        recovery_epoch: RecoveryEpoch,
        now: Instant,
    ) -> QuotaGrant {
        let Demand { running, wanted, per_second, .. } = demand;
        let share = account.quota(Quota::ConcurrentCalls).map(|quota| {
            let holdings = self.calls.entry(tenant.clone()).or_default();
            holdings.remove(&node);
            let share = share(quota, wanted, holdings);
            let held = running.max(wanted.min(share.calls));
            let holding = Holding { wanted, held, given: share.calls, at: now };
            holdings.extend((wanted > 0).then_some((node, holding)));
            share
        });
        let mut divide = |quota, wanted, scale: u64| {
            let total = account.quota(quota)?.saturating_mul(scale);
            let rates = self.rates.entry((tenant.clone(), quota)).or_default();
            rates.insert(node, (wanted, now));
            let others = rates.iter().filter(|(other, _)| **other != node);
            Some(rate_share(total, wanted, others.map(|(_, (rate, _))| *rate).collect()))
        };
        let per_second = divide(Quota::CallsPerSecond, per_second, 1);
        let cpu_us = divide(Quota::CpuMsPerSecond, demand.cpu_us, 1000);
        let deliveries = divide(Quota::DeliveriesPerSecond, demand.deliveries, 1);
        let connections = account.quota(Quota::Connections).map(|quota| {
            let nodes = self.connections.entry(tenant.clone()).or_default();
            nodes.remove(&node);
            let left = quota.saturating_sub(nodes.values().map(|(held, _)| held).sum());
            nodes.insert(node, (demand.connections.min(left), now));
            left
        });
        let full = account.is_storage_full();
        let (census, recount) =
            (account.last_census(), self.begin_recount(tenant, account, recovery_epoch, now));
        let is_open = |it: &Recounts| it.after_census == census && now - it.last < RECOUNT_WAIT;
        let is_counting = account.is_in_doubt() && self.recounted.get(tenant).is_some_and(is_open);
        let quota = account.quota(Quota::KeyValueBytes).unwrap_or(KEY_VALUE_BYTES_DEFAULT);
        let (storage_bytes, is_full) = (account.quota(Quota::StorageBytes), full == Some(true));
        let key_value_bytes = if is_full { 0 } else { quota };
        let held = account.held.map_or(0, |held| held.storage_bytes);
        let storage_left_bytes = storage_bytes.unwrap_or(0).saturating_sub(held);
        QuotaGrant {
            share,
            per_second,
            cpu_us,
            deliveries,
            connections,
            key_value_bytes,
            storage_bytes,
            storage_left_bytes,
            is_full,
            storage_excess_bytes: storage_bytes.map_or(0, |quota| held.saturating_sub(quota)),
            reserved_bytes: storage_bytes
                .and_then(|_| self.sum_reserved(tenant, node, demand, now)),
            all_reserved_bytes: storage_bytes.and_then(|_| self.sum_all_reserved(tenant)),
            census,
            is_counting,
            recount,
        }
    }

    fn sum_reserved(
        &mut self,
        tenant: &Name,
        node: NodeId,
        demand: Demand,
        now: Instant,
    ) -> Option<(u64, u64)> {
        let nodes = self.reserved.entry(tenant.clone()).or_default();
        nodes.remove(&node);
        let has_any = demand.claims + demand.quick_claims + demand.writing_bytes > 0;
        nodes.extend(has_any.then_some((node, (demand, now))));
        let sum = |part: fn(&Demand) -> u64| nodes.values().map(|(it, _)| part(it)).sum::<u64>();
        let (claims, bytes) = (sum(|it| it.claims), sum(|it| it.reserved_bytes));
        let writing_bytes = if claims > 0 { sum(|it| it.writing_bytes) } else { 0 };
        let has_heard_all = now - *self.first_asked.get_or_insert(now) >= 2 * RESERVED_REFRESH;
        (has_heard_all || claims > 0).then_some((bytes + writing_bytes, bytes / claims.max(1)))
    }

    fn sum_all_reserved(&self, tenant: &Name) -> Option<(u64, u64)> {
        let nodes = self.reserved.get(tenant)?;
        let sum = |part: fn(&Demand) -> u64| nodes.values().map(|(it, _)| part(it)).sum::<u64>();
        let (quick, bytes) =
            (sum(|it| it.quick_claims), sum(|it| it.reserved_bytes + it.quick_bytes));
        (quick > 0)
            .then(|| (bytes + sum(|it| it.writing_bytes), bytes / (quick + sum(|it| it.claims))))
    }

    /// Whether the node that asks is to count what the tenant stores.
    fn begin_recount(
        &mut self,
        tenant: &Name,
        account: &QuotaAccount,
        recovery_epoch: RecoveryEpoch,
        now: Instant,
    ) -> bool {
        let (earlier, after_census) = (self.recounted.get(tenant), account.last_census());
        // A count also has every shard's leader hear that the tenant has become full.
        let is_full = account.is_storage_full() == Some(true);
        let allows_another = |it: &Recounts| {
            let is_in_doubt = account.is_in_doubt() && it.after_census != after_census;
            (is_in_doubt || is_full && !it.was_full) && it.begun < RECOUNTS_MAX
        };
        if !account.needs_census(recovery_epoch) || !earlier.is_none_or(allows_another) {
            return false;
        }
        let (first, begun) = earlier.map_or((now, 1), |it| (it.first, it.begun + 1));
        self.recounted.insert(
            tenant.clone(),
            Recounts { first, last: now, begun, after_census, was_full: is_full },
        );
        true
    }

    pub fn tick(&mut self, now: Instant) {
        if now - self.tidied < SHARE_REFRESH / 2 {
            return;
        }
        self.tidied = now;
        self.recounted.retain(|_, it| now - it.first < RECOUNT_EVERY);
        self.rates.retain(|_, rates| {
            rates.retain(|_, (_, at)| now - *at < DEMAND_LASTS);
            !rates.is_empty()
        });
        self.connections.retain(|_, nodes| {
            nodes.retain(|_, (held, at)| *held > 0 && now - *at < CONNECTIONS_LAST);
            !nodes.is_empty()
        });
        self.reserved.retain(|_, nodes| {
            nodes.retain(|_, (_, at)| now - *at < DEMAND_LASTS);
            !nodes.is_empty()
        });
        self.calls.retain(|_, demands| {
            demands.retain(|_, holding| now - holding.at < DEMAND_LASTS);
            !demands.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks a leader whose tenant has a quota of 100. Returns the share, and whether it is capped.
    fn leader() -> impl FnMut(u16, [u64; 2], u64) -> (u64, bool) {
        let (mut demands, mut account) = (Demands::default(), QuotaAccount::default());
        account.quotas.insert(Quota::ConcurrentCalls, 100);
        move |node, [running, wanted], seconds| {
            let now = Instant(0) + Duration::from_secs(seconds);
            demands.tick(now);
            let caller = (NodeId(node), Demand { running, wanted, ..Demand::default() });
            let share = demands
                .quota_grant(&"t".parse().unwrap(), caller, &account, RecoveryEpoch::default(), now)
                .share
                .unwrap();
            (share.calls, share.is_capped)
        }
    }

    #[test]
    fn no_node_is_capped_while_the_quota_has_room() {
        let mut ask = leader();
        assert_eq!(ask(1, [1, 2], 0), (6, false));
        assert_eq!([ask(2, [1, 98], 0), ask(2, [98, 99], 0)], [(98, false), (98, true)]);
        ask(2, [0, 0], 0);
        assert_eq!(ask(1, [2, 100], 0), (100, false));
        assert_eq!([ask(3, [1, 100], 1), ask(3, [1, 100], 9)], [(1, true), (100, false)]);
    }

    #[test]
    fn floods_come_to_equal_shares_only_as_calls_end() {
        let mut ask = leader();
        assert_eq!([ask(3, [10, 10], 0).1, ask(1, [1, 5000], 0).1], [false, true]);
        assert_eq!([ask(2, [1, 200], 0), ask(1, [90, 5000], 1)], [(1, true), (45, true)]);
        assert_eq!(ask(2, [1, 200], 1), (1, true));
        assert_eq!([ask(1, [45, 5000], 2), ask(2, [1, 200], 2)], [(45, true), (45, true)]);
    }
}
