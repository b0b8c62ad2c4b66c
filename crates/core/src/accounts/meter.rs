//! Usage, summed in memory on the node that ran the calls, and reported to each tenant's shard.
//!
//! A report counts at most once, and one whose fate is unknown is not sent again. So a crash can
//! leave a call unbilled, and nothing can bill it twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use torpor_model::activation::{Ending, Finished};
use torpor_model::tenant::Usage;
use torpor_model::{Executed, Instant, Name, ServiceId};

use super::{Purpose, Silence};
use crate::config::CONTROL_TIMEOUT;
use crate::io::Io;
use crate::map::Hash;
use crate::state::{Command, Found, TenantAction, TenantCommand};
use crate::timed::Table;
use crate::wire::{Guard, Op};

/// One report a tick goes out this soon, which keeps a small cluster's figures fresh.
const REPORT_AFTER_MIN: Duration = Duration::from_secs(2);
/// With many tenants, the rest wait this long, so that one commit carries many calls.
const REPORT_AFTER_MAX: Duration = Duration::from_secs(60);
const REPORTS_PER_TICK_MAX: usize = 128;
const REPORTS_IN_FLIGHT_MAX: usize = 256;
const REPORT_SERVICES_MAX: usize = 1024;
/// From half of it, reports no longer wait. Beyond it, calls to further services go unbilled.
const SERVICES_MAX: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Meter {
    tabs: Table<Name, Tab>,
    /// Each key of `tabs` once, with when its tab was opened.
    oldest_first: VecDeque<(Instant, Name)>,
    services: usize,
    reporting: usize,
}

/// What one tenant has used here, and its shard does not know yet.
#[derive(Default)]
pub(super) struct Tab {
    services: BTreeMap<Name, Usage>,
    grown_bytes: i64,
}

impl Meter {
    pub fn is_empty(&self) -> bool {
        self.tabs.is_empty() && self.reporting == 0
    }

    fn tab(&mut self, tenant: &Name, now: Instant) -> &mut Tab {
        self.tabs.entry(tenant.clone()).or_insert_with(|| {
            self.oldest_first.push_back((now, tenant.clone()));
            Tab::default()
        })
    }

    fn add(&mut self, tenant: &Name, service: &Name, usage: Usage, now: Instant) {
        let has_room = self.services < SERVICES_MAX;
        let tab = if has_room { Some(self.tab(tenant, now)) } else { self.tabs.get_mut(tenant) };
        let Some(tab) = tab else { return };
        if let Some(sum) = tab.services.get_mut(service) {
            *sum += usage;
        } else if has_room {
            tab.services.insert(service.clone(), usage);
            self.services += 1;
        }
    }

    /// What the tenant stores grew or shrank.
    pub fn grow(&mut self, tenant: &Name, bytes: i64, now: Instant) {
        if bytes != 0 {
            self.tab(tenant, now).grown_bytes += bytes;
        }
    }

    /// Takes as much of a tab as fits one report. The rest stays first in line.
    fn take(&mut self, opened: Instant, tenant: &Name) -> Tab {
        let mut tab = self.tabs.swap_remove(tenant).expect("each key has its tab");
        if let Some(first_left) = tab.services.keys().nth(REPORT_SERVICES_MAX).cloned() {
            let services = tab.services.split_off(&first_left);
            self.tabs.insert(tenant.clone(), Tab { services, grown_bytes: 0 });
            self.oldest_first.push_front((opened, tenant.clone()));
        }
        self.services -= tab.services.len();
        tab
    }
}

/// What a tenant stores in a shard that this node leads has changed, and nobody else will report it.
pub(crate) fn record_growth(tenant: &Name, bytes: i64, io: &mut Io) {
    io.accounts.meter.grow(tenant, bytes, io.now);
}

/// A call is billed if its guest had memory to run in, also when its client has left.
pub(crate) fn record(service: &ServiceId, finished: &Finished, io: &mut Io) {
    let refused = matches!(&finished.ending, Ending::Failed(it) if it.executed == Executed::No);
    if finished.memory_bytes > 0 && !refused {
        let usage = Usage::of_call(finished.cpu, finished.run, finished.memory_bytes);
        io.accounts.meter.add(&service.tenant, &service.service, usage, io.now);
    }
}

pub(super) fn report(io: &mut Io) {
    for sent in 0..REPORTS_PER_TICK_MAX {
        let meter = &mut io.accounts.meter;
        let hurried = sent == 0 || meter.services >= SERVICES_MAX / 2;
        let age = if hurried { REPORT_AFTER_MIN } else { REPORT_AFTER_MAX };
        let age = if io.stopping.has_begun() { Duration::ZERO } else { age };
        let may_send = meter.reporting < REPORTS_IN_FLIGHT_MAX;
        let is_due = |(opened, _): &mut (Instant, Name)| may_send && io.now - *opened >= age;
        let Some((opened, tenant)) = meter.oldest_first.pop_front_if(is_due) else { return };
        let shard = io.config.map.shard_of(Hash::of_tenant(&tenant));
        io.want(shard);
        // A shard that is down must not take the places of the reports to all others.
        match io.leader(shard) {
            Some(_) => send(opened, tenant, io),
            None => io.accounts.meter.oldest_first.push_back((opened, tenant)),
        }
    }
}

fn send(opened: Instant, tenant: Name, io: &mut Io) {
    let tab = io.accounts.meter.take(opened, &tenant);
    io.accounts.meter.reporting += 1;
    let usage = tab.services.clone().into_iter().collect();
    let action = TenantAction::Report { usage, grown_bytes: tab.grown_bytes };
    let command = TenantCommand { tenant: tenant.clone(), token: io.token(), action };
    let (hash, op) = (command.hash(), Op::Command(Command::Tenant(command), Guard::None));
    super::ask(hash, op, Purpose::Report(tenant, tab), io.now + CONTROL_TIMEOUT, io);
}

pub(super) fn reported(tenant: Name, tab: Tab, answer: Result<Found, Silence>, io: &mut Io) {
    let meter = &mut io.accounts.meter;
    meter.reporting -= 1;
    if answer == Err(Silence::Unsent) {
        meter.grow(&tenant, tab.grown_bytes, io.now);
        for (service, usage) in tab.services {
            meter.add(&tenant, &service, usage, io.now);
        }
    }
}
