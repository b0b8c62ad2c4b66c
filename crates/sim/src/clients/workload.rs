//! What clients think of asking. They never wait for each other, so their requests race.

use std::collections::VecDeque;

use torpor_core::control::ControlRequest;
use torpor_core::wire::SMALL_BODY_BYTES_MAX;
use torpor_model::activation::ComponentFacts;
use torpor_model::api::Change;
use torpor_model::files::Role;
use torpor_model::secret::Sealed;
use torpor_model::stream::{PIECE_BYTES_MAX, Streams, WHOLE_BYTES_MAX};
use torpor_model::{Executed, Generation, Instant, OutcomeKind, Revision, ServiceId, Span, limits};
use torpor_state::map::NodeId;

use super::{CallDraft, SECRET_KEY};
use crate::Scenario;
use crate::dice::{ms, secs, us};
use crate::files::{PAGE, SMALL_FILES, is_for_a_file};
use crate::guests::{SECRET, USER_HEADER, VERSION_VARIABLE};
use crate::rare::Rare;
use crate::world::World;

/// One in this many calls takes the lane for large bodies.
const LARGE_BODY_EVERY: u64 = 8;

/// How often a client sends one call or change again.
const RETRIES_MAX: u32 = 3;

/// The entries that are called at once after an acknowledgment.
const PROBES_MAX: usize = 5;

const FACTS: ComponentFacts = ComponentFacts { size_bytes: 8, memory_bytes_min: 1 << 16 };

impl World {
    /// Keeps clients busy until `end`. What they have begun by then, they finish.
    pub fn start_workload(&mut self, end: Instant) {
        let workload = self.setup.workload;
        self.plan_noise(end);
        self.recur(workload.call_gap, end, World::make_calls);
        self.recur(workload.change_gap, end, World::make_change);
        self.recur(workload.read_gap, end, World::make_read);
        self.watch_schedules(end);
        if [Scenario::Random, Scenario::Churn, Scenario::HotFaults].contains(&self.plan.scenario) {
            self.plan_channels(end);
        }
        // Scripted scenarios count what their own clients do.
        if [Scenario::Random, Scenario::Backup].contains(&self.plan.scenario) {
            self.plan_data(end);
            self.plan_quotas(end);
            self.plan_streams(end);
            self.plan_jobs(end);
            workload.has_domain.then(|| self.plan_domain(end));
            workload.has_turnover.then(|| self.plan_turnover(end));
            workload.switches.then(|| self.plan_switch(end));
        } else if [Scenario::Recover, Scenario::HiddenPause].contains(&self.plan.scenario) {
            self.recur(ms(60), end, World::call_for_data);
        }
    }

    pub(super) fn any_service(&mut self) -> ServiceId {
        self.dice.pick(&self.clients.services)
    }

    /// One of the last few, or else any.
    pub(super) fn keyed_call(&mut self) -> Option<CallDraft> {
        let keyed = &self.clients.keyed;
        let skipped = if self.dice.percent(60) { keyed.len().saturating_sub(4) } else { 0 };
        self.dice.choose(&keyed[skipped..])
    }

    pub fn make_calls(&mut self) {
        let burst = self.dice.percent(self.setup.workload.burst_percent);
        let Some(entry) = self.workload_entry() else { return };
        for _ in 0..if burst { self.dice.number(3..=12) } else { 1 } {
            let draft = self.draft_call();
            if draft.key.is_some() && self.dice.percent(20) {
                let (delay, duplicate) = (self.dice.scale(us(1), ms(300)), draft.clone());
                self.after(delay, |world| world.call_anywhere(duplicate, 0));
            }
            self.call_and_retry(entry, draft, 0);
        }
    }

    fn draft_call(&mut self) -> CallDraft {
        let (workload, service) = (self.setup.workload, self.any_service());
        let (any, keyed) =
            (self.dice.scale(ms(5), secs(10)), self.dice.percent(workload.keyed_percent));
        let hasty = workload.slow_percent > 0 && self.dice.percent(50);
        let timeout = if hasty { Some(any) } else { self.dice.pick(&[None, Some(secs(5))]) };
        let number = self.next_id();
        let is_large = !keyed && number.is_multiple_of(LARGE_BODY_EVERY);
        let padding = " ".repeat(if is_large { SMALL_BODY_BYTES_MAX } else { 0 });
        let body = format!("{number}{padding}").into();
        let user = self.dice.pick(&[None, Some("ann"), Some("bob")]);
        if keyed
            && self.dice.percent(25)
            && let Some(earlier) = self.keyed_call()
        {
            let body = if self.dice.percent(25) { body } else { earlier.body };
            let user = if self.dice.percent(40) { user } else { earlier.user };
            return CallDraft { timeout, body, user, ..earlier };
        }
        let key = keyed.then(|| self.new_key());
        let target = self.draft_target(&service);
        let streams = match is_large && !is_for_a_file(&target) {
            true if self.dice.percent(workload.ahead_percent) => Streams::Both,
            true => Streams::Announced,
            false => Streams::Response,
        };
        let draft = CallDraft { service, key, timeout, target, body, user, host: None, streams };
        self.clients.keyed.extend(keyed.then(|| draft.clone()));
        draft
    }

    /// In a run with sites, some calls are for their files. A revision without any lets its guest answer.
    pub(super) fn draft_file(&mut self) -> Option<String> {
        let has_sites = self.setup.workload.site_percent > 0;
        (has_sites && self.dice.percent(40))
            .then(|| self.dice.pick(&[SMALL_FILES[0], SMALL_FILES[1], PAGE]).into())
    }

    fn draft_target(&mut self, service: &ServiceId) -> String {
        if let Some(file) = self.draft_file() {
            return file;
        }
        if self.dice.percent(self.clients.errands.granted_percent / 4) {
            return self.draft_errand(service);
        }
        if self.dice.percent(self.setup.workload.large_percent) {
            let bytes = self.dice.number(WHOLE_BYTES_MAX as u64..=3 * PIECE_BYTES_MAX as u64);
            return format!("/bytes/{bytes}");
        }
        if self.dice.percent(self.setup.workload.slow_percent) {
            return format!("/sleep/{}", self.dice.scale(ms(10), secs(4)).as_millis());
        }
        if !self.dice.percent(self.setup.workload.unruly_percent) {
            return "/echo".into();
        }
        let too_long = format!("/bytes/{}", limits::KEYED_BODY_BYTES_MAX + 1);
        let targets =
            [(20, "/trap"), (20, "/spin"), (20, "/hog"), (20, "/bytes/2000"), (1, &too_long)];
        self.dice.weighted(&targets).into()
    }

    fn call_anywhere(&mut self, draft: CallDraft, retries: u32) {
        if let Some(entry) = self.workload_entry() {
            self.call_and_retry(entry, draft, retries);
        }
    }

    /// A key that is left undecided is often sent again, and so is one that was decided just now.
    fn call_and_retry(&mut self, entry: NodeId, draft: CallDraft, retries: u32) {
        let again = (draft.key.is_some() && retries < RETRIES_MAX).then(|| draft.clone());
        let id = self.call(
            entry,
            draft,
            Box::new(move |world, answer| {
                let open = answer.is_none_or(|it| it.outcome == OutcomeKind::Undecided);
                if let Some(draft) =
                    again.filter(|_| world.dice.percent(if open { 50 } else { 15 }))
                {
                    let delay = world.dice.scale(us(10), secs(2));
                    world.after(delay, move |world| world.call_anywhere(draft, retries + 1));
                }
            }),
        );
        if self.dice.percent(self.setup.workload.hang_up_percent) {
            let patience = self.dice.scale(us(50), secs(2));
            self.after(patience, move |world| world.hang_up(entry, id));
        }
    }

    pub(super) fn seal_secret(&mut self, service: &ServiceId, value: u64) -> Sealed {
        self.observer.secrets.insert((service.clone(), Some(value)));
        SECRET_KEY.seal(service, SECRET, &value.to_string()).expect("it is plain")
    }

    /// The upload of a component, and the change that deploys it.
    pub fn draft_deploy(&mut self, service: &ServiceId, percent: u8) -> (ControlRequest, Change) {
        // Some components come again, also for another service.
        let number = if self.dice.percent(20) { self.dice.number(0..=2) } else { self.next_id() };
        let (component, workload) = (self.components.get(number), self.setup.workload);
        let mut revision = Revision::of(component);
        revision.limits.timeout = Span(workload.timeout);
        revision.limits.key_retention = Span(workload.key_retention);
        revision.limits.outcome = workload.outcome;
        revision.streaming = self.dice.percent(workload.streaming_percent);
        revision.limits.cpu = Span(ms(20));
        revision.limits.memory = torpor_model::Size(8 << 20);
        let version = self.components.version(component);
        revision.secrets.0.insert(SECRET.into(), self.seal_secret(service, version));
        revision.variables.insert(VERSION_VARIABLE.into(), version.to_string());
        // No two deploys are alike, so the checkers can tell where a bare rollback must go.
        revision.variables.insert("draft".into(), self.next_id().to_string());
        revision.credential_headers = self.dice.percent(30).then(|| vec![USER_HEADER.into()]);
        revision.capabilities.key_value_stores.push(super::data::STORE.into());
        self.draft_schedules(&mut revision);
        self.draft_job_settings(&mut revision);
        self.draft_grants(service, &mut revision);
        let upload = ControlRequest::Upload {
            service: service.clone(),
            component,
            facts: FACTS,
            role: self.role_of(component),
        };
        (upload, Change::Deploy { revision, percent })
    }

    pub fn make_change(&mut self) {
        let service = self.any_service();
        let known = self.clients.acknowledged.get(&service).copied().unwrap_or_default();
        let change = match self.dice.number(0..=9) {
            _ if known == Generation(0) => return self.upload_and_deploy(service, 100),
            _ if self.dice.percent(self.setup.workload.delete_percent) => {
                self.dice.weighted(&[(3, Change::Delete), (1, Change::Purge)])
            }
            _ if self.dice.percent(10) => {
                let value = self.dice.percent(70).then(|| self.next_id());
                if value.is_none() {
                    self.observer.secrets.insert((service.clone(), None));
                }
                let value = value.map(|it| self.seal_secret(&service, it));
                Change::Secret { name: SECRET.into(), value }
            }
            0..=3 => return self.upload_and_deploy(service, 100),
            4..=5 => return self.upload_and_deploy(service, 50),
            6..=7 => Change::Rollout { percent: self.dice.pick(&[0, 10, 90, 100]) },
            _ => {
                let to = Generation(self.dice.number(1..=known.0));
                let to_previous =
                    Change::RollbackToPrevious { with_secrets: self.dice.percent(20) };
                let with_secrets = Change::RollbackWithSecrets { to };
                self.dice.weighted(&[
                    (4, Change::Rollback { to }),
                    (4, to_previous),
                    (1, with_secrets),
                ])
            }
        };
        self.submit(service, change);
    }

    /// A client may believe that a part is still there from an earlier deploy.
    fn upload_and_deploy(&mut self, service: ServiceId, percent: u8) {
        let (upload, mut change) = self.draft_deploy(&service, percent);
        let (mut uploads, site_percent) =
            (VecDeque::from([upload]), self.setup.workload.site_percent);
        if site_percent > 0 && self.dice.percent(site_percent) {
            uploads.extend(self.draft_site(&service, &mut change));
            uploads.retain(|it| {
                !matches!(it, ControlRequest::Upload { role: Role::Part { .. }, .. })
                    || self.dice.percent(90)
            });
        }
        self.upload_and_submit(uploads, service, change);
    }

    /// A careless client goes on even though an upload failed.
    fn upload_and_submit(
        &mut self,
        mut uploads: VecDeque<ControlRequest>,
        service: ServiceId,
        change: Change,
    ) {
        let Some(upload) = uploads.pop_front() else { return self.submit(service, change) };
        let Some(entry) = self.workload_entry() else { return };
        self.control(
            entry,
            upload,
            Box::new(|world, result| {
                if result.is_ok() || world.dice.percent(30) {
                    world.upload_and_submit(uploads, service, change);
                }
            }),
        );
    }

    fn submit(&mut self, service: ServiceId, change: Change) {
        let known = self.clients.acknowledged.get(&service).copied().unwrap_or_default();
        let key = self.dice.percent(70).then(|| self.new_key());
        let if_generation = self.dice.percent(20).then_some(known);
        self.plan_rivals(&service, &change);
        let impatient = key.is_some() && self.dice.percent(15);
        let request = ControlRequest::Change {
            service,
            change,
            key,
            if_generation,
            unix_ms: 0,
            author: None,
            age: None,
        };
        if impatient {
            let (delay, twin) = (self.dice.scale(us(10), secs(1)), request.clone());
            self.after(delay, |world| world.change_and_retry(twin, RETRIES_MAX, false));
        }
        self.change_and_retry(request, 0, false);
    }

    /// A change with a key is repeated while its result is unknown, and sometimes even after that.
    fn change_and_retry(&mut self, request: ControlRequest, retries: u32, was_unknown: bool) {
        let ControlRequest::Change { service, key, .. } = request.clone() else { return };
        let Some(entry) = self.workload_entry() else { return };
        self.control(
            entry,
            request.clone(),
            Box::new(move |world, result| {
                let unknown = result.as_ref().is_err_and(|it| it.executed != Executed::No);
                let open = unknown || result.as_ref().is_err_and(|it| it.code.is_transient());
                if !open {
                    world.probe(&service);
                }
                if result.is_ok() && was_unknown {
                    world.reach(Rare::UnknownChangeResolved);
                }
                if key.is_some()
                    && retries < RETRIES_MAX
                    && world.dice.percent(if open { 80 } else { 10 })
                {
                    let delay = world.dice.scale(us(10), secs(1));
                    world.after(delay, move |world| {
                        world.change_and_retry(request, retries + 1, unknown)
                    });
                }
            }),
        );
    }

    /// Where to look the moment after an acknowledgment. Frozen nodes come first.
    pub(super) fn hardest_entries(&mut self) -> Vec<NodeId> {
        let mut entries = self.up_nodes();
        self.dice.shuffle(&mut entries);
        entries.sort_by_key(|node| self.machines[*node].is_awake());
        entries.truncate(PROBES_MAX);
        entries
    }

    /// Calls a service the moment after an answer showed its state, above all where it is hardest.
    pub fn probe(&mut self, service: &ServiceId) {
        for entry in self.hardest_entries() {
            if self.dice.percent(60) {
                self.call_and_retry(entry, CallDraft::plain(service), 0);
            }
            if self.dice.percent(10) {
                let request = ControlRequest::Service { service: service.clone() };
                self.control(entry, request, Box::new(|_, _| {}));
            }
        }
    }
}
