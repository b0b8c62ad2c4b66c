//! Quotas under faults, and what the audit trail and the usage must show at the end of a run.

use std::collections::BTreeSet;

use torpor_check::history::Record;
use torpor_core::control::{ControlReply, ControlRequest, TenantReply, TenantRequest};
use torpor_model::api::Change;
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::tenant::{Day, Quota, QuotaChanges};
use torpor_model::{Code, Instant, Name, ServiceId};
use torpor_state::TenantAction;
use torpor_state::map::NodeId;

use super::tenants::act;
use crate::dice::{ms, secs};
use crate::rare::Rare;
use crate::world::{Script, World, failure};

/// Has a quota of `SERVICES_MAX`, and one client, who makes one change after another.
const FRUGAL: &str = "frugal";
const SERVICES_MAX: usize = 2;
const DRAWN: [(Quota, u64); 8] = [
    (Quota::ConcurrentCalls, 2),
    (Quota::KeyValueBytes, 150),
    (Quota::StorageBytes, 200),
    (Quota::StorageBytes, 10_000),
    (Quota::DeploysPerMinute, 3),
    (Quota::CpuMsPerSecond, 1),
    (Quota::Connections, 3),
    (Quota::DeliveriesPerSecond, 5),
];

#[derive(Default)]
pub struct Limited {
    /// The workload's tenants whose quotas are to be lifted for the audit.
    tenants: BTreeSet<Name>,
    /// The frugal tenant's services that surely exist, and how many more may.
    live: Vec<ServiceId>,
    doubtful: usize,
}

fn put(tenant: Name, quotas: QuotaChanges) -> ControlRequest {
    act(tenant, TenantAction::Put { quotas, unix_ms: 0 })
}

fn frugal() -> Name {
    FRUGAL.parse().expect("it is a name")
}

impl World {
    pub(super) fn plan_quotas(&mut self, end: Instant) {
        if self.dice.percent(25) {
            self.recur(secs(2), end, World::change_quota);
        }
        if self.dice.percent(25)
            && let Some(entry) = self.workload_entry()
        {
            let request = put(frugal(), [(Quota::Services, Some(SERVICES_MAX as u64))].into());
            self.control(
                entry,
                request,
                Box::new(move |world, result| {
                    if result.is_ok() {
                        world.plan_frugal_change(end);
                    }
                }),
            );
        }
    }

    /// Each leaves the tenant room for the changes of the workload, most of the time.
    fn change_quota(&mut self) {
        let Some(entry) = self.workload_entry() else { return };
        let tenant = self.dice.pick(&self.clients.services).tenant;
        let (quota, limit) = self.dice.pick(&DRAWN);
        self.clients.limited.tenants.insert(tenant.clone());
        let limit = self.dice.percent(80).then_some(limit);
        self.control(entry, put(tenant, [(quota, limit)].into()), Box::new(|_, _| {}));
    }

    fn plan_frugal_change(&mut self, end: Instant) {
        let pause = self.dice.scale(ms(1), ms(600));
        if self.now + pause < end {
            self.after(pause, move |world| world.make_frugal_change(end));
        }
    }

    fn make_frugal_change(&mut self, end: Instant) {
        let Some(entry) = self.workload_entry() else { return self.plan_frugal_change(end) };
        if let Some(service) = self.clients.limited.live.pop_if(|_| self.dice.percent(30)) {
            return self.send_frugal_change(service, Change::Delete, end);
        }
        let name = format!("f{}", self.next_id()).parse().expect("it is a name");
        let service = ServiceId { tenant: frugal(), service: name };
        let (upload, mut change) = self.draft_deploy(&service, 100);
        if let Change::Deploy { revision, .. } = &mut change {
            revision.schedules.clear();
        }
        self.control(
            entry,
            upload,
            Box::new(move |world, result| match result {
                Ok(_) => world.send_frugal_change(service, change, end),
                Err(_) => world.plan_frugal_change(end),
            }),
        );
    }

    fn send_frugal_change(&mut self, service: ServiceId, change: Change, end: Instant) {
        let Some(entry) = self.workload_entry() else { return };
        let (creates, (key, if_generation, unix_ms, author)) =
            (change != Change::Delete, Default::default());
        let request = ControlRequest::Change {
            service: service.clone(),
            change,
            key,
            if_generation,
            unix_ms,
            author,
            age: None,
        };
        self.control(
            entry,
            request,
            Box::new(move |world, result| {
                let may_be_full = world.may_lack_room();
                let Limited { live, doubtful, .. } = &mut world.clients.limited;
                let over = result.as_ref().err().filter(|it| it.code == Code::QuotaExceeded);
                let refused = over.is_some_and(|it| {
                    !(may_be_full && it.detail.contains("the disks are too full"))
                });
                live.extend((creates && result.is_ok()).then_some(service));
                *doubtful += usize::from(result.is_err() && over.is_none());
                let (least, most) = (live.len(), live.len() + *doubtful);
                if least > SERVICES_MAX || (refused && most < SERVICES_MAX) {
                    world.fail(
                        "WrongQuota",
                        format_args!("{least} to {most} services, and {result:?}"),
                    );
                }
                if refused {
                    world.reach(Rare::ServiceOverQuota);
                }
                world.plan_frugal_change(end);
            }),
        );
    }

    /// Whether any disk has been filled or made small.
    fn may_lack_room(&self) -> bool {
        let is_small = |node| self.machines[node].disk.contents().small_bytes.is_some();
        !self.observer.fills.is_empty() || self.nodes().any(is_small)
    }

    /// This cluster was restored from `old`.
    pub fn take_over_quotas(&mut self, old: &World) {
        let tenants = old.clients.services.iter().map(|service| service.tenant.clone());
        self.clients.limited.tenants.extend(tenants);
    }

    pub fn lift_quotas(&mut self) -> Script {
        let none = DRAWN.map(|(quota, _)| (quota, None));
        for tenant in std::mem::take(&mut self.clients.limited.tenants) {
            self.set_quotas(tenant, none.into())?;
        }
        Ok(())
    }

    pub fn set_quotas(&mut self, tenant: Name, quotas: QuotaChanges) -> Script {
        self.set_quotas_at(None, tenant, quotas)
    }

    pub fn set_quotas_at(
        &mut self,
        entry: Option<NodeId>,
        tenant: Name,
        quotas: QuotaChanges,
    ) -> Script {
        self.ask(entry, &put(tenant, quotas))?.map(drop).map_err(|it| failure("NoProgress", it))
    }

    /// The trail has the service's newest change, and no call is billed twice, or for a replay.
    pub fn audit_tenant(&mut self, service: &ServiceId) -> Script {
        let (tenant, limit) = (service.tenant.clone(), PAGE_ITEMS_MAX);
        let acknowledged = self.clients.acknowledged.get(service).copied();
        let trail = TenantRequest::Audit { tenant: tenant.clone(), after: None, limit };
        let TenantReply::Audit(trail) = self.ask_about_tenant(trail)? else { unreachable!() };
        let own = trail.items.iter().filter(|it| it.service.as_ref() == Some(&service.service));
        if trail.next.is_none() && own.filter_map(|it| it.generation).max() < acknowledged {
            return Err(failure("LostAuditEntry", format_args!("{service}: {trail:?}")));
        }
        self.audit_days(&tenant)?;
        let usage = TenantRequest::Usage { tenant, after: None, limit };
        let TenantReply::Usage(usage) = self.ask_about_tenant(usage)? else { unreachable!() };
        let billed = usage.items.iter().find(|it| it.service == service.service);
        let repeats: BTreeSet<_> = crate::scenarios::calls(self)
            .filter(|call| call.answer().is_some_and(|answer| answer.replayed))
            .map(|call| call.id)
            .collect();
        let runs = self.history.iter().filter(|record| match record {
            Record::Run(run) => run.service == *service && !repeats.contains(&run.call),
            Record::FiringRun(run) => run.service == *service,
            _ => false,
        });
        let attempts = self.clients.jobs.guests.get(service).unwrap_or(&0);
        match (billed.map_or(0, |it| it.usage.calls), runs.count() as u64 + attempts) {
            (billed, runs) if billed <= runs => Ok(()),
            counts => Err(failure("Overbilled", format_args!("{service}: {counts:?}"))),
        }
    }

    /// The days of the name's present owner add up to its total, which reports may raise between the readings.
    fn audit_days(&mut self, tenant: &Name) -> Script {
        let total = |world: &mut World| {
            let usage =
                TenantRequest::Usage { tenant: tenant.clone(), after: None, limit: PAGE_ITEMS_MAX };
            let TenantReply::Usage(page) = world.ask_about_tenant(usage)? else { unreachable!() };
            Script::Ok(
                page.next
                    .is_none()
                    .then(|| page.items.iter().map(|it| it.usage.calls).sum::<u64>()),
            )
        };
        let before = total(self)?;
        let days =
            TenantRequest::Days { days: Day(0)..=Day::LAST, after: None, limit: PAGE_ITEMS_MAX };
        let TenantReply::Days(page) = self.ask_about_tenant(days)? else { unreachable!() };
        if let Some(row) = page.items.iter().find(|it| self.is_wrong_day(it.day)) {
            return Err(failure("WrongDay", format_args!("{row:?}")));
        }
        let own = page.items.iter().filter(|it| it.tenant == *tenant);
        let has_one_owner = page.next.is_none() && own.clone().all(|it| it.ownership == 0);
        let calls = own.map(|it| it.usage.calls).sum();
        match before.zip(total(self)?) {
            Some((least, most))
                if has_one_owner && least > 0 && !(least..=most).contains(&calls) =>
            {
                Err(failure(
                    "Misbilled",
                    format_args!("{tenant} has {calls} calls by day, of {least}"),
                ))
            }
            _ => Ok(()),
        }
    }

    pub fn ask_about_tenant(&mut self, request: TenantRequest) -> Script<TenantReply> {
        match self.ask(None, &ControlRequest::Tenant(request))? {
            Ok(ControlReply::Tenant(reply)) => Ok(reply),
            other => Err(failure("WrongReply", format_args!("{other:?}"))),
        }
    }
}
