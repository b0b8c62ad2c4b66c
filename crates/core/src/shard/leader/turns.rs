//! How much of each tenant's changes and prunes may be in the log at once.
//!
//! Every replica must apply what is in the log, on one thread for all its groups, whether or not the caller
//! still waits. Some of these entries read a service's whole history. So a tenant has few of them under
//! way, and rests after one that turned out to be much work.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::{Instant, Name};
use torpor_state::commands::Work;

use super::Requester;
use crate::config::TICK;
use crate::wire::Op;

/// A change weighs one, and an entry that may read a whole history all that its tenant may have.
const TENANT_WEIGHT_MAX: usize = 32;
const WEIGHT_MAX: usize = 8 * TENANT_WEIGHT_MAX;
/// For an entry's work beyond the first, a tenant rests at the rate of the second. A thread applies
/// about four times that.
const FREE_WORK_BYTES: usize = 64 << 10;
const WORK_BYTES_PER_SECOND: u32 = 16 << 20;

#[derive(Default)]
pub(super) struct Turns {
    in_log: BTreeMap<Requester, (Name, usize)>,
    weight: usize,
    /// Only those with weight in the log, or that rest.
    tenants: BTreeMap<Name, Load>,
}

#[derive(Default)]
struct Load {
    weight: usize,
    rests_until: Instant,
}

/// The tenant and the weight of an RPC that takes turns.
pub(super) fn weigh(op: &Op) -> Option<(&Name, usize)> {
    let Op::Command(command, _) = op else { return None };
    let description = command.describe();
    let weight = match description.cost.work {
        Work::Slight => return None,
        Work::Much => 1,
        Work::History => TENANT_WEIGHT_MAX,
    };
    Some((description.tenant?, weight))
}

impl Turns {
    pub fn are_all_taken(&self) -> bool {
        self.weight >= WEIGHT_MAX
    }

    /// A rest that ends before the next tick holds nothing up, so a lone heavy change never waits.
    pub fn is_open_to(&self, tenant: &Name, now: Instant) -> bool {
        let may_go = |load: &Load| load.weight < TENANT_WEIGHT_MAX && load.rests_until < now + TICK;
        !self.are_all_taken() && self.tenants.get(tenant).is_none_or(may_go)
    }

    pub fn begin(&mut self, requester: Requester, tenant: &Name, weight: usize) {
        self.in_log.insert(requester, (tenant.clone(), weight));
        self.tenants.entry(tenant.clone()).or_default().weight += weight;
        self.weight += weight;
    }

    /// The request's entry was applied, or will not be. Any other request is ignored.
    pub fn end(&mut self, requester: Requester, work_bytes: usize, now: Instant) {
        let Some((tenant, weight)) = self.in_log.remove(&requester) else { return };
        let load = self.tenants.get_mut(&tenant).expect("it has weight in the log");
        let bytes = work_bytes.saturating_sub(FREE_WORK_BYTES) as u64;
        let rest = Duration::from_secs(bytes) / WORK_BYTES_PER_SECOND;
        (load.weight, load.rests_until) = (load.weight - weight, load.rests_until.max(now) + rest);
        self.weight -= weight;
    }

    pub fn tick(&mut self, now: Instant) {
        self.tenants.retain(|_, load| load.weight > 0 || load.rests_until > now);
    }
}
