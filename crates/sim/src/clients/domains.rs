//! A custom domain that moves between the workload's services, and the visitors who call it.

use torpor_check::history::{Answer, ChangeResult, Record};
use torpor_core::control::{ControlReply, ControlRequest, DomainRequest};
use torpor_model::domain::Host;
use torpor_model::{Code, Generation, Instant, ServiceId};
use torpor_state::map::NodeId;

use super::CallDraft;
use super::register::{Register, Write};
use crate::dice::{ms, secs};
use crate::rare::Rare;
use crate::world::World;

const HOST: &str = "www.moving.example";

pub struct Domain {
    service: Register<Option<ServiceId>>,
    /// By the latest lookup that found one.
    found: Option<ServiceId>,
}

impl Default for Domain {
    fn default() -> Domain {
        Domain { service: Register::new(None), found: None }
    }
}

fn host() -> Host {
    HOST.parse().expect("it is a host")
}

impl World {
    pub(super) fn plan_domain(&mut self, end: Instant) {
        self.recur(secs(2), end, World::change_domain);
        self.recur(ms(150), end, |world| {
            world.workload_entry().into_iter().for_each(|entry| world.visit_domain(entry));
        });
    }

    fn change_domain(&mut self) {
        let Some(entry) = self.workload_entry() else { return };
        let (host, key, author) = (host(), Some(self.new_key()), Default::default());
        let bound = self.clients.domain.found.clone();
        let (request, value) = match bound.filter(|_| self.dice.percent(25)) {
            Some(service) => (DomainRequest::Unbind { service, host, key, author }, None),
            None => {
                let service = self.any_service();
                let value = Some(service.clone());
                (
                    DomainRequest::Bind {
                        service,
                        host,
                        is_proven: true,
                        takes_over: true,
                        key,
                        author,
                    },
                    value,
                )
            }
        };
        let place = self.clients.domain.service.begin(value, self.now);
        let then = move |world: &mut World, result| {
            world.clients.domain.service.end(place, &result, world.now);
            world.hardest_entries().into_iter().for_each(|entry| world.visit_domain(entry));
        };
        self.control(entry, ControlRequest::Domain(request), Box::new(then));
    }

    fn visit_domain(&mut self, entry: NodeId) {
        let start = self.now;
        // An edge may go by what it found any time ago.
        if self.dice.percent(40) {
            let guess = self.any_service();
            return self.call_domain(entry, &guess);
        }
        let then = move |world: &mut World, result| {
            let Ok(ControlReply::Name(lease)) = result else { return };
            let Some(service) = lease.row.service else { return world.judge_visit(start, None) };
            if world.up_nodes().contains(&entry) {
                world.call_domain(entry, &service);
            }
            world.clients.domain.found = Some(service);
        };
        self.control(entry, ControlRequest::LookUp(host()), Box::new(then));
    }

    fn call_domain(&mut self, entry: NodeId, guess: &ServiceId) {
        let start = self.now;
        let then = move |world: &mut World, answer| match answer {
            Some(Answer { guest: Some(guest), generation: Some(generation), .. }) => {
                world.reach(Rare::DomainCalled);
                world.judge_visit(start, Some((guest.service, generation)));
            }
            Some(Answer { code: Some(Code::ServiceNotFound), .. }) => {
                world.judge_visit(start, None)
            }
            _ => {}
        };
        let key = self.dice.percent(self.setup.workload.keyed_percent).then(|| self.new_key());
        let draft = CallDraft { key, host: Some(HOST), ..CallDraft::plain(guess) };
        self.call(entry, draft, Box::new(then));
    }

    fn judge_visit(&mut self, start: Instant, ran: Option<(ServiceId, Generation)>) {
        let explains = |write: &Write<Option<ServiceId>>| match (&write.value, &ran) {
            (None, ran) => ran.is_none(),
            (Some(bound), None) => self.clients.deleted.contains_key(bound),
            (Some(bound), Some((service, generation))) => {
                bound == service && !self.was_deleted_between(service, write.end, *generation)
            }
        };
        let writes = &self.clients.domain.service;
        if !writes.in_force(start, self.now).any(explains) {
            self.fail(
                "StaleDomain",
                format!("a visit at {start:?} found {ran:?} after {writes:?}"),
            );
        }
    }

    /// A domain never leads to a new service of the same name.
    fn was_deleted_between(&self, service: &ServiceId, bound: Instant, ran: Generation) -> bool {
        self.history.iter().any(|record| {
            matches!(record, Record::Change(it) if it.service == *service
                && it.action.deletes()
                && bound < self.first_attempt(it)
                && matches!(it.result, ChangeResult::Acknowledged(deleted) if deleted < ran))
        })
    }

    /// One that is still open may be earlier, so a change with a key is dated by the first delete of all.
    fn first_attempt(&self, change: &torpor_check::history::Change) -> Instant {
        if change.key.is_some() { self.clients.deleted[&change.service] } else { change.start }
    }
}
