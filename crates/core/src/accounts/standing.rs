//! What a node knows of a busy tenant's quotas, and its share of that tenant's concurrent calls.
//!
//! A node asks the tenant's leader in the background, and only about tenants that it finds running
//! at two ticks in a row, that have several calls here, or that write data. So a lone short call
//! costs nothing.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::tenant::KEY_VALUE_BYTES_DEFAULT;
use torpor_model::{Code, Instant, Name, Problem};

use super::Purpose;
use super::key_value::Write;
use crate::io::{Io, Signal};
use crate::map::Hash;
use crate::state::{Found, Query, TenantQuery};
use crate::timed::Table;
use crate::wire::Op;

/// How often a node asks while the tenant has a quota on calls, and how often while it has none.
pub(crate) const SHARE_REFRESH: Duration = Duration::from_secs(1);
const QUOTA_REFRESH: Duration = Duration::from_secs(5);
/// A write waits for news rather than go by anything older.
const TRUSTED_FOR: Duration = Duration::from_secs(10);
/// After this, the node carries on with what it knew.
const ASK_FOR: Duration = Duration::from_millis(500);
const KEPT_FOR: Duration = Duration::from_secs(60);
/// So many calls of one tenant at once are not left for the next tick to find.
const BURST_CALLS: usize = 4;
/// Beyond either, a node learns of no further tenant's calls. Writes have their own bound.
const TENANTS_MAX: usize = 65_536;
const ASKS_MAX: usize = 256;

/// A tenant's leader's word to one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The node's share of the quota on concurrent calls.
    pub calls_max: Option<u64>,
    /// For each service. Zero while the tenant's storage is full.
    pub key_value_bytes: u64,
    /// The node is to count what the tenant stores.
    pub recount: bool,
}

impl Standing {
    /// Of a tenant with no quotas.
    pub(crate) const USUAL: Standing =
        Standing { calls_max: None, key_value_bytes: KEY_VALUE_BYTES_DEFAULT, recount: false };
}

#[derive(Default)]
pub(super) struct Standings {
    known: Table<Name, Known>,
    /// Each key of `known` once, with when it is next looked at for idleness.
    oldest_first: VecDeque<(Instant, Name)>,
    asking: usize,
    /// The tenants that had calls at the last tick.
    sampled: BTreeSet<Name>,
}

struct Known {
    standing: Standing,
    /// None before the first ask has ended.
    learned: Option<Instant>,
    /// Whether that ask was answered. If not, `standing` is older, or only the usual one.
    answered: bool,
    /// The most calls that the tenant has wanted at once here since the last ask.
    calls_peak: usize,
    /// While an ask is open: the writes that wait for it.
    asking: Option<Vec<Write>>,
}

impl Known {
    fn needs_refresh(&self, now: Instant) -> bool {
        let soon = self.standing.calls_max.is_some() || !self.answered;
        let every = if soon { SHARE_REFRESH } else { QUOTA_REFRESH };
        self.asking.is_none() && !self.is_younger(every, now)
    }

    fn is_younger(&self, age: Duration, now: Instant) -> bool {
        self.learned.is_some_and(|learned| now - learned < age)
    }
}

impl Standings {
    fn entry(&mut self, tenant: &Name, now: Instant) -> &mut Known {
        self.known.entry(tenant.clone()).or_insert_with(|| {
            self.oldest_first.push_back((now + KEPT_FOR, tenant.clone()));
            Known {
                standing: Standing::USUAL,
                learned: None,
                answered: false,
                calls_peak: 0,
                asking: None,
            }
        })
    }

    pub fn forget_idle(&mut self, now: Instant) {
        while let Some((_, tenant)) = self.oldest_first.pop_front_if(|(due, _)| *due <= now) {
            let known = &self.known[&tenant];
            match known.asking.is_some() || known.is_younger(KEPT_FOR, now) {
                true => self.oldest_first.push_back((now + KEPT_FOR, tenant)),
                false => _ = self.known.swap_remove(&tenant),
            }
        }
    }
}

/// Why one more call is refused, when `calls` of its tenant run or wait on this node.
pub(crate) fn refusal(tenant: &Name, calls: usize, io: &mut Io) -> Option<Problem> {
    // Every node's share is at least one.
    if calls == 0 {
        return None;
    }
    let (mut share, mut is_stale) = (None, true);
    if let Some(known) = io.accounts.standings.known.get_mut(tenant) {
        known.calls_peak = known.calls_peak.max(calls + 1);
        share = known.standing.calls_max.filter(|share| calls as u64 >= *share);
        is_stale = known.needs_refresh(io.now);
    }
    if is_stale && (share.is_some() || calls >= BURST_CALLS) {
        observe(tenant, calls + 1, io);
    }
    let share = share?;
    Some(Code::QuotaExceeded.because(format_args!(
        "{tenant} is at its quota of concurrent calls, of which this node's share is {share}"
    )))
}

/// Takes the calls that each tenant has at a tick.
pub(crate) fn sample<'a>(calls: impl Iterator<Item = (&'a Name, usize)>, io: &mut Io) {
    let earlier = std::mem::take(&mut io.accounts.standings.sampled);
    for (tenant, calls) in calls {
        io.accounts.standings.sampled.insert(tenant.clone());
        if earlier.contains(tenant) {
            observe(tenant, calls, io);
        }
    }
}

/// The tenant wants `calls` at once on this node.
fn observe(tenant: &Name, calls: usize, io: &mut Io) {
    let standings = &mut io.accounts.standings;
    let is_full = standings.known.len() >= TENANTS_MAX && !standings.known.contains_key(tenant);
    if standings.asking < ASKS_MAX && !is_full {
        let known = standings.entry(tenant, io.now);
        known.calls_peak = known.calls_peak.max(calls);
        refresh(tenant, io);
    }
}

fn refresh(tenant: &Name, io: &mut Io) {
    let known = io.accounts.standings.entry(tenant, io.now);
    if !known.needs_refresh(io.now) {
        return;
    }
    known.asking = Some(Vec::new());
    let query = TenantQuery::Standing { calls: std::mem::take(&mut known.calls_peak) as u64 };
    io.accounts.standings.asking += 1;
    let op = Op::Query(Query::Tenant { tenant: tenant.clone(), query });
    super::ask(
        Hash::of_tenant(tenant),
        op,
        Purpose::Standing(tenant.clone()),
        io.now + ASK_FOR,
        io,
    );
}

/// Sends a write under its tenant's quota, as soon as that is known.
pub(super) fn send_under_quota(write: Write, io: &mut Io) {
    let tenant = write.tenant().clone();
    refresh(&tenant, io);
    let known = io.accounts.standings.entry(&tenant, io.now);
    match known.is_younger(TRUSTED_FOR, io.now) {
        true => write.send(known.standing.key_value_bytes, known.answered, io),
        false => known.asking.as_mut().expect("it is due for a refresh").push(write),
    }
}

pub(super) fn learn(tenant: &Name, found: Option<Found>, io: &mut Io) {
    io.accounts.standings.asking -= 1;
    let known = io.accounts.standings.entry(tenant, io.now);
    let waiting = known.asking.take().expect("it was asked for");
    let answered = matches!(found, Some(Found::Standing(_)));
    (known.learned, known.answered) = (Some(io.now), answered);
    if let Some(Found::Standing(standing)) = found {
        known.standing = standing;
    }
    let (quota_bytes, recount) =
        (known.standing.key_value_bytes, std::mem::take(&mut known.standing.recount));
    if recount {
        io.signal(Signal::Recount(tenant.clone()));
    }
    waiting.into_iter().for_each(|write| write.send(quota_bytes, answered, io));
}
