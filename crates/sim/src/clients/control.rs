//! Control requests, from their sending to what their answers add to the history.

use torpor_check::history::{self, Action, ChangeResult, Lookup, Read};
use torpor_core::control::{Bearer, ControlReply, ControlRequest, TenantReply, TenantRequest};
use torpor_core::event::{Event, RequestId};
use torpor_model::api::{Change, Page, ServiceSummary};
use torpor_model::secret::SealedSecrets;
use torpor_model::{
    Code, Executed, Generation, GenerationRecord, Instant, MachineTime, Name, Problem, ServiceId,
};
use torpor_state::images::unprepared;
use torpor_state::map::NodeId;
use torpor_state::timing::CHANGE_WITHIN;

use super::SECRET_KEY;
use super::calls::answer_of;
use crate::guests::secret_of;
use crate::rare::Rare;
use crate::world::{Then, World};

pub type ControlResult = Result<ControlReply, Problem>;

pub struct OpenRequest {
    pub(super) request: ControlRequest,
    entry: NodeId,
    pub(super) start: Instant,
    /// With the time of its arrival, by its entry's clock.
    bearer: Option<(Bearer, MachineTime)>,
    then: Then<ControlResult>,
}

impl World {
    /// Sends a request to a node that is up.
    pub fn control(&mut self, entry: NodeId, request: ControlRequest, then: Then<ControlResult>) {
        self.control_as(None, entry, request, then);
    }

    /// The same for a change whose token the node's edge has just found good.
    pub fn control_as(
        &mut self,
        bearer: Option<Bearer>,
        entry: NodeId,
        mut request: ControlRequest,
        then: Then<ControlResult>,
    ) {
        if let ControlRequest::Change { unix_ms, service, change, .. } = &mut request {
            if matches!(change, Change::Delete | Change::Purge) {
                self.clients.deleted.entry(service.clone()).or_insert(self.now);
            }
            *unix_ms = self.machines[entry].clock.unix_ms(self.now);
        }
        let bearer = bearer.map(|bearer| (bearer, MachineTime(self.clock(entry))));
        self.send_request(OpenRequest { request, entry, start: self.now, bearer, then });
    }

    /// As a further step of the same client's request.
    pub(super) fn send_change_again(&mut self, id: RequestId) {
        let open = self.clients.requests.remove(&id).expect("it is open");
        self.send_request(open);
    }

    fn send_request(&mut self, open: OpenRequest) {
        let id = RequestId(self.next_id());
        let (mut request, entry, bearer) = (open.request.clone(), open.entry, open.bearer.clone());
        self.clients.requests.insert(id, open);
        if let Some((bearer, arrived)) = bearer {
            let expires = MachineTime(arrived.0 + CHANGE_WITHIN);
            request = ControlRequest::UnderTokenLease {
                bearer,
                arrived,
                expires,
                request: request.into(),
            };
        }
        self.tell(entry, Event::Control { id, request });
    }

    pub fn answer_control(&mut self, entry: NodeId, id: RequestId, result: ControlResult) {
        if result == Err(unprepared()) {
            return self.after(super::REACTION, move |world| {
                world.clients.requests.contains_key(&id).then(|| world.prepare(entry, id));
            });
        }
        let Some(OpenRequest { request, start, then, .. }) = self.clients.requests.remove(&id)
        else {
            return self.fail("AnsweredTwice", format_args!("n{} answered {id:?}", entry.0));
        };
        self.record(request, start, &result);
        self.after(super::REACTION, move |world| then(world, result));
    }

    pub(super) fn disconnect_requests(&mut self, node: NodeId) {
        let on_node = self.clients.requests.iter().filter(|(_, open)| open.entry == node);
        for id in on_node.map(|(id, _)| *id).collect::<Vec<_>>() {
            let problem = Code::OutcomeUnavailable.because("the connection ended");
            self.answer_control(node, id, Err(problem));
        }
    }

    /// A service that was in the catalog before the run began.
    pub fn record_deployed(&mut self, service: ServiceId, change: &Change) {
        let (action, result) =
            (self.action_of(&service, change), ChangeResult::Acknowledged(Generation(1)));
        let (key, start, end) = (None, self.now, self.now);
        self.clients.services.push(service.clone());
        self.history.push(history::Change { service, key, action, start, end, result }.into());
    }

    fn record(&mut self, request: ControlRequest, start: Instant, result: &ControlResult) {
        use {ControlReply as Reply, ControlRequest as Request};
        let (end, code) = (self.now, result.as_ref().err().map(|problem| problem.code));
        match (request, result) {
            (Request::Change { service, change, key, if_generation, .. }, _) => {
                if let Some(generation) = result.as_ref().err().and_then(named_by_mismatch) {
                    self.record_shown(service.clone(), None, start, generation);
                }
                let result = self.judge_change(&service, if_generation, result);
                let action = self.action_of(&service, &change);
                self.history
                    .push(history::Change { service, key, action, start, end, result }.into());
            }
            (Request::Upload { service, component, .. }, Ok(Reply::Stored { .. })) => {
                self.observe_upload(&service, component, start);
            }
            (Request::Service { service }, Ok(Reply::Generation(record))) => {
                self.record_read(service, None, start, Some(record));
            }
            (
                Request::Service { service }
                | Request::History { service, .. }
                | Request::Schedules { service },
                _,
            ) if code == Some(Code::ServiceNotFound) => {
                self.record_read(service, None, start, None);
            }
            (Request::Generation { service, generation }, Ok(Reply::Generation(record))) => {
                self.record_read(service, Some(generation), start, Some(record));
            }
            (Request::Generation { service, generation }, _)
                if code.is_some_and(|code| code.status() == 404) && self.keeps_all_of(&service) =>
            {
                self.record_read(service, Some(generation), start, None);
            }
            (Request::History { service, .. }, Ok(Reply::History(page))) => {
                for record in &page.items {
                    self.record_read(service.clone(), Some(record.generation), start, Some(record));
                }
            }
            (Request::List { tenant, after, .. }, Ok(Reply::Services(page))) => {
                self.record_list(&tenant, after.as_ref(), start, page);
            }
            (Request::Schedules { service }, Ok(Reply::Schedules(statuses))) => {
                self.record_schedules(service, start, statuses);
            }
            (Request::Outcome { service, key }, Ok(Reply::Outcome(reply))) => {
                let answer = answer_of(reply);
                self.history.push(Lookup { service, key, start, end, answer }.into());
            }
            (
                Request::Tenant(TenantRequest::Audit { tenant, .. }),
                Ok(Reply::Tenant(TenantReply::Audit(page))),
            ) => {
                for entry in &page.items {
                    if let (Some(service), Some(it)) = (entry.service.clone(), entry.generation) {
                        let service = ServiceId { tenant: tenant.clone(), service };
                        self.record_shown(service, Some(it), start, it);
                    }
                }
            }
            (Request::Tenant(_), Ok(Reply::Stored { .. } | Reply::Tenant(_)))
            | (Request::Room { .. } | Request::Prune { .. }, Ok(Reply::Stored { .. }))
            | (Request::CheckToken { .. } | Request::OperatorToken { .. }, Ok(Reply::Authorized))
            | (Request::Domain(_), Ok(Reply::Stored { .. }))
            | (Request::ReadKeys(_) | Request::WriteKeys { .. }, Ok(Reply::KeyValue(_)))
            | (Request::KeyValueQuota { .. }, Ok(Reply::KeyValueQuota { .. }))
            | (Request::LookUp(_), Ok(Reply::Name(_)))
            | (Request::Life { .. }, Ok(Reply::Route(_)))
            | (Request::UndoWrites { .. }, Ok(Reply::Stored { .. }))
            | (Request::Publish { .. }, Ok(Reply::Published(_)))
            | (Request::Domain(_), Ok(Reply::Domains(_)))
            | (Request::Certificates(_), Ok(Reply::Certificates(_)))
            | (Request::Member(_), Ok(Reply::Map(_)))
            | (Request::DraftOrder(..) | Request::GiveOrder(..), Ok(Reply::Order(_)))
            | (Request::Backup(_), Ok(Reply::Page(_)))
            | (Request::Recover { .. }, Ok(Reply::Recovery(_)))
            | (Request::TrustDisks(_), Ok(Reply::DisksTrusted(_)))
            | (Request::Recipe { .. }, Ok(Reply::Recipe(_)))
            | (Request::Node, Ok(Reply::Node(_)))
            | (Request::Logs { .. }, Ok(Reply::Logs(_)))
            | (Request::Calls { .. }, Ok(Reply::Calls(_)))
            | (Request::Cluster, Ok(Reply::Cluster(_)))
            | (_, Err(_)) => {}
            (request, Ok(reply)) => {
                self.fail("WrongReply", format_args!("{request:?} got {reply:?}"))
            }
        }
    }

    fn judge_change(
        &mut self,
        service: &ServiceId,
        if_generation: Option<Generation>,
        result: &ControlResult,
    ) -> ChangeResult {
        let (judged, ending) = match result {
            Ok(ControlReply::Acknowledged(it)) => {
                (ChangeResult::Acknowledged(it.generation), "acknowledged")
            }
            Err(Problem { executed: Executed::No, code, .. }) => {
                (ChangeResult::Rejected(*code), code.as_str())
            }
            _ => (ChangeResult::Unknown, "unknown"),
        };
        self.count_ending(format!("change: {ending}"));
        let ChangeResult::Acknowledged(generation) = judged else { return judged };
        if if_generation.is_some_and(|it| it > Generation(0) && it.next() != generation) {
            let detail = format_args!("{service} got {generation} after {if_generation:?}");
            self.fail("IfMatchIgnored", detail);
        }
        if self.up_nodes().into_iter().any(|node| !self.machines[node].is_awake()) {
            self.reach(Rare::AcknowledgedPastFrozen);
        }
        self.observe_acknowledgment(service, generation);
        let highest = self.clients.acknowledged.entry(service.clone()).or_default();
        *highest = generation.max(*highest);
        judged
    }

    fn action_of(&self, service: &ServiceId, change: &Change) -> Action {
        match change {
            Change::Deploy { revision, percent } => {
                let version = self.components.version(revision.routes[0].component);
                if *percent < 100 { Action::Canary { version } } else { Action::Deploy { version } }
            }
            Change::Secret { name, value } => {
                let sealed =
                    SealedSecrets(value.iter().map(|it| (name.clone(), it.clone())).collect());
                let opened = sealed.open(Some(&SECRET_KEY), service).expect("that key sealed it");
                Action::Secret { value: secret_of(&opened) }
            }
            &Change::Rollout { percent } => Action::Rollout { percent },
            &Change::Rollback { to } => Action::Rollback { to },
            &Change::RollbackWithSecrets { to } => Action::RollbackWithSecrets { to },
            &Change::RollbackToPrevious { with_secrets } => {
                Action::RollbackToPrevious { with_secrets }
            }
            Change::Delete => Action::Delete,
            Change::Purge => Action::Purge,
            Change::Hold { .. } => Action::Hold,
            Change::BeginRestore(_) => Action::Purge,
            Change::FinishRestore(it) => Action::Deploy {
                version: self.components.version(it.release.stable.routes[0].component),
            },
            Change::Restore0_6(_) => unreachable!("no client sends that"),
        }
    }

    /// The generations of a service that every node's bounds keep.
    pub fn history_kept(&self) -> u64 {
        let kept = self.setup.bounds.iter().map(|bounds| bounds.history_generations);
        kept.min().expect("there is a node").into()
    }

    /// Whether the service may have been deleted for so long that its history was dropped.
    pub fn may_have_expired(&self, service: &ServiceId) -> bool {
        let mut periods = self.setup.bounds.iter().map(|it| it.collection.retention.deleted);
        let asked = self.clients.deleted.get(service);
        asked.is_some_and(|asked| periods.any(|deleted| self.now - *asked >= deleted))
    }

    /// Whether too few changes were asked for to push a generation out of the service's history.
    fn keeps_all_of(&self, service: &ServiceId) -> bool {
        let changes = self.history.iter().filter(
            |record| matches!(record, history::Record::Change(it) if it.service == *service),
        );
        !self.may_have_expired(service)
            && (changes.count() + self.clients.requests.len()) as u64 <= self.history_kept()
    }

    fn record_read(
        &mut self,
        service: ServiceId,
        asked: Option<Generation>,
        start: Instant,
        found: Option<&GenerationRecord>,
    ) {
        let release = found.and_then(|record| record.release.as_ref());
        let version = release.map(|it| self.components.version(it.stable.routes[0].component));
        let generation = found.map(|record| record.generation);
        self.history
            .push(Read { service, asked, start, end: self.now, generation, version }.into());
    }

    /// An answer has named a generation, and none of its content.
    fn record_shown(
        &mut self,
        service: ServiceId,
        asked: Option<Generation>,
        start: Instant,
        shown: Generation,
    ) {
        let (end, generation) = (self.now, Some(shown).filter(|it| *it > Generation(0)));
        self.history.push(Read { service, asked, start, end, generation, version: None }.into());
    }

    /// A page reads each of the tenant's services in its range, also those that it leaves out.
    fn record_list(
        &mut self,
        tenant: &Name,
        after: Option<&Name>,
        start: Instant,
        page: &Page<ServiceSummary>,
    ) {
        let last = page.next.as_ref().and(page.items.last()).map(|item| &item.name);
        let in_range =
            self.clients.services.iter().filter(|ServiceId { tenant: owner, service }| {
                owner == tenant && Some(service) > after && last.is_none_or(|last| service <= last)
            });
        for service in in_range {
            let item = page.items.iter().find(|item| item.name == service.service);
            let (service, generation) = (service.clone(), item.map(|item| item.generation));
            let read =
                Read { service, asked: None, start, end: self.now, generation, version: None };
            self.history.push(read.into());
        }
    }
}

/// The generation that a rejected `If-Match` says the service is at.
fn named_by_mismatch(problem: &Problem) -> Option<Generation> {
    (problem.code == Code::GenerationMismatch).then(|| {
        let rest = problem.detail.split_once("is at generation ").map(|(_, rest)| rest);
        let number = rest.and_then(|rest| rest.split(',').next()?.parse().ok());
        Generation(number.expect("a mismatch names the generation"))
    })
}
