//! Clients that look at the catalog: at any time, and above all while a change is under way.
//!
//! An answer that shows a change too early does harm only to a call that starts right after it, at a
//! replica that has missed the change. Chance alone almost never lines those up.

use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_model::api::Change;
use torpor_model::{Generation, ServiceId};

use super::CallDraft;
use crate::dice::{ms, secs};
use crate::world::World;

/// The chance that a change has rivals. Deletes are few, so they always do.
const RIVAL_PERCENT: u32 = 30;

impl World {
    pub(super) fn make_read(&mut self) {
        let service = self.any_service();
        let request = match (self.dice.number(0..=9), self.keyed_call()) {
            (0..=2, Some(CallDraft { service, key: Some(key), .. })) => {
                ControlRequest::Outcome { service, key }
            }
            (0..=7, _) => self.draft_look(service),
            (8, _) => return self.use_token(service.tenant),
            _ => self.dice.pick(&[ControlRequest::Node, ControlRequest::Cluster]),
        };
        if let Some(entry) = self.workload_entry() {
            self.control(entry, request, Box::new(|_, _| {}));
        }
    }

    /// Any read that can show a generation of `service`, or its absence.
    fn draft_look(&mut self, service: ServiceId) -> ControlRequest {
        let limit = self.dice.pick(&[1, 2, 100]);
        let known = self.clients.acknowledged.get(&service).copied().unwrap_or_default();
        let generation = Generation(self.dice.number(1..=known.0 + 1));
        match self.dice.number(0..=7) {
            0..=1 => ControlRequest::Service { service },
            2 => ControlRequest::Generation { service, generation },
            3 => {
                let after = self.dice.pick(&[None, Some(generation)]);
                ControlRequest::History { service, after, limit }
            }
            4..=5 => {
                let after = self.dice.pick(&[None, Some(service.service)]);
                ControlRequest::List { tenant: service.tenant, after, limit }
            }
            6 => ControlRequest::Schedules { service },
            _ => {
                let tenant = service.tenant;
                ControlRequest::Tenant(TenantRequest::Audit { tenant, after: None, limit })
            }
        }
    }

    /// Follows a change with reads, and with another change that it will likely get rejected. Each
    /// calls the service as soon as it is answered.
    pub(super) fn plan_rivals(&mut self, service: &ServiceId, change: &Change) {
        let deletes = matches!(change, Change::Delete | Change::Purge);
        if !deletes && !self.dice.percent(RIVAL_PERCENT) {
            return;
        }
        let known = self.clients.acknowledged.get(service).copied().unwrap_or_default();
        let rival = ControlRequest::Change {
            service: service.clone(),
            change: if deletes { Change::Delete } else { Change::Rollout { percent: 10 } },
            key: None,
            if_generation: (!deletes).then_some(known),
            unix_ms: 0,
            author: None,
            age: None,
        };
        let tenant = service.tenant.clone();
        let list = deletes.then_some(ControlRequest::List { tenant, after: None, limit: 100 });
        for request in [rival, self.draft_look(service.clone())].into_iter().chain(list) {
            let (delay, service) = (self.dice.scale(ms(1), secs(1)), service.clone());
            self.after(delay, move |world| {
                let Some(entry) = world.workload_entry() else { return };
                world.control(entry, request, Box::new(move |world, _| world.probe(&service)));
            });
        }
    }
}
