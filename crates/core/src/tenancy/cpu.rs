//! The CPU time that tenants use on this node: for ranking them, and for holding each to its share of `cpu_ms_per_second`.
//!
//! A call's CPU is known only when it ends. So it is owed, and the node's share pays it off. Calls are refused while
//! that debt, with what the running calls will probably add, would take too long to pay. Only a fresh share refuses.

use std::time::Duration;

use torpor_model::tenant::Ownership;
use torpor_model::{Code, Generation, Instant, Name, Problem, ServiceId, Span};

use super::meter::Payer;
use super::quota_grant;
use crate::event::Effect;
use crate::io::Io;
use crate::timed::Table;

const SECOND: Duration = Duration::from_secs(1);
/// So many seconds' worth of the quota may be used at once.
const BURST_SECONDS: u64 = 10;
/// A node asks about a tenant that has used this much in a second.
const UNASKED_US: u64 = 10_000;

/// Has only the tenants that had a call in the last two seconds, or owe anything.
#[derive(Default)]
pub(super) struct CpuUse {
    tenants: Table<Name, Account>,
    /// Of this second.
    services: Table<(ServiceId, Generation), u64>,
    second_ends: Instant,
}

#[derive(Default)]
struct Account {
    /// The number of the name's ownership that has used all this.
    owner: u64,
    this_second_us: u64,
    last_second_us: u64,
    /// Of its latest calls.
    mean_us: u64,
    debt_us: u64,
    paid_at: Instant,
}

impl Account {
    /// A later owner of the name starts anew, and an earlier one has no account any more.
    fn of(&mut self, ownership: Ownership) -> Option<&mut Account> {
        if ownership.number > self.owner {
            *self = Account { owner: ownership.number, ..Account::default() };
        }
        (ownership.number == self.owner).then_some(self)
    }

    /// With no share there is no quota, and nothing is owed.
    fn pay(&mut self, share_us: Option<u64>, now: Instant) {
        let elapsed_us = (now - std::mem::replace(&mut self.paid_at, now)).as_micros();
        let paid_us = share_us.map_or(u128::MAX, |it| u128::from(it) * elapsed_us / 1_000_000);
        self.debt_us = u128::from(self.debt_us).saturating_sub(paid_us) as u64;
    }
}

impl CpuUse {
    /// The share that would serve the tenant here. A node that is only owed asks too, or others would get its share.
    pub fn wanted_us(&self, tenant: &Name) -> u64 {
        self.tenants.get(tenant).map_or(0, |it| {
            it.this_second_us.max(it.last_second_us) + it.debt_us.div_ceil(BURST_SECONDS)
        })
    }
}

pub(super) fn charge((service, generation, ownership): &Payer, cpu_us: u64, io: &mut Io) {
    let (tenant, used) = (&service.tenant, &mut io.accounts.cpu);
    *used.services.entry((service.clone(), *generation)).or_default() += cpu_us;
    let Some(account) = used.tenants.entry(tenant.clone()).or_default().of(*ownership) else {
        return;
    };
    account.pay(io.accounts.quota_grants.cpu_share(tenant, io.now).map(|it| it.0), io.now);
    account.mean_us =
        if account.mean_us == 0 { cpu_us } else { (7 * account.mean_us + cpu_us) / 8 };
    account.debt_us += cpu_us;
    let before_us = account.this_second_us;
    account.this_second_us += cpu_us;
    if (before_us..account.this_second_us).contains(&UNASKED_US) {
        quota_grant::refresh_if_limited(tenant, io);
    }
}

/// Says whether a call may start beside so many of its tenant.
pub(crate) fn admit(
    (tenant, ownership): (&Name, Ownership),
    running: impl FnOnce() -> usize,
    io: &mut Io,
) -> Result<(), Problem> {
    let Some((share_us, true)) = io.accounts.quota_grants.cpu_share(tenant, io.now) else {
        return Ok(());
    };
    let account = io.accounts.cpu.tenants.get_mut(tenant);
    let Some(account) = account.and_then(|it| it.of(ownership)) else { return Ok(()) };
    account.pay(Some(share_us), io.now);
    let owed_us = account.debt_us + running() as u64 * account.mean_us;
    let wait_seconds = owed_us.div_ceil(share_us).saturating_sub(BURST_SECONDS);
    if wait_seconds == 0 {
        return Ok(());
    }
    // A node that had no calls was given next to nothing, which says nothing of the tenant's other nodes.
    if io.accounts.cpu.wanted_us(tenant) > share_us && quota_grant::asks_for_more_cpu(tenant, io) {
        return Ok(());
    }
    let wait = Span(Duration::from_secs(wait_seconds));
    Err(Code::QuotaExceeded.because(format_args!(
        "{tenant} is at its quota of CPU; at this node's share it takes about {wait} to make up for its calls"
    )))
}

pub(super) fn tick(io: &mut Io) {
    let (now, accounts) = (io.now, &mut io.accounts);
    if now < accounts.cpu.second_ends {
        return;
    }
    accounts.cpu.second_ends = now + SECOND;
    let mut limited = Vec::new();
    accounts.cpu.tenants.retain(|tenant, account| {
        let share_us = accounts.quota_grants.cpu_share(tenant, now).map(|it| it.0);
        account.pay(share_us, now);
        account.last_second_us = std::mem::take(&mut account.this_second_us);
        limited.extend(share_us.map(|_| tenant.clone()));
        account.last_second_us > 0 || account.debt_us > 0
    });
    let used = std::mem::take(&mut accounts.cpu.services);
    io.effects.extend((!used.is_empty()).then(|| Effect::Ran(used.into_iter().collect())));
    limited.iter().for_each(|tenant| quota_grant::refresh_if_limited(tenant, io));
}
