//! The end of every run: the faults heal, and the cluster must show that it lost nothing, leaks
//! nothing and does all its work again, each within a bound.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_core::config::{CONTROL_TIMEOUT, UPLOAD_TIMEOUT};
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::Change;
use torpor_model::{Code, Generation, OutcomeKind, ServiceId, limits};
use torpor_state::disk::{Chunk, Read, ReadResult};
use torpor_state::map::{GroupId, NodeId};

use crate::clients::{CallDraft, ControlResult};
use crate::dice::{ms, secs};
use crate::files::SMALL_FILES;
use crate::world::{Script, World, failure};

/// From the healing until every node is ready, and then for each thing that is asked of them.
/// With all nodes there, nobody has a reason to wait out a roll call.
pub const RECOVERY: Duration = secs(10);

const RETRY_PAUSE: Duration = ms(100);

/// Of a large catalog, only so many services are audited.
const SERVICES_MAX: usize = 8;

/// Every key that was left undecided is looked up, and so many of the others.
const DECIDED_KEYS_MAX: usize = 8;

/// A reader that no cluster has as a member.
const AUDITOR: NodeId = NodeId(u16::MAX);

impl World {
    pub fn audit(&mut self) -> Script {
        self.wind_down();
        self.audit_switch()?;
        if self.setup.churn.is_some() || self.map.epoch > 1 {
            self.wait_until_placed()?;
        } else {
            self.check_placement()?;
        }
        let placed = self.map.clone();
        self.wait_until_ready()?;
        self.wait_for_answers()?;
        // A change of members may have been among the open requests, and a new member starts late.
        if self.map.members != placed.members {
            self.wait_until_placed()?;
            self.wait_until_ready()?;
        }
        self.audit_streams()?;
        self.audit_channels()?;
        self.audit_removed()?;
        self.lift_quotas()?;
        self.audit_expiry()?;
        self.audit_schedules()?;
        self.audit_jobs()?;
        let mut services = self.clients.services.clone();
        self.dice.shuffle(&mut services);
        services.iter().take(SERVICES_MAX).try_for_each(|service| self.audit_service(service))?;
        self.deploy(&services[0], None)?;
        self.audit_service(&services[0])?;
        self.audit_tenant(&services[0])?;
        self.audit_keys(DECIDED_KEYS_MAX)?;
        self.audit_replicas()?;
        self.audit_leaks()
    }

    pub fn wait_for_answers(&mut self) -> Script {
        self.wait_for("the clients' answers", UPLOAD_TIMEOUT + CONTROL_TIMEOUT, |world| {
            world.clients.are_idle().then_some(())
        })
    }

    fn audit_streams(&mut self) -> Script {
        let bound = self.setup.workload.timeout + 2 * RECOVERY;
        self.wait_for("the streams to end", bound, |world| world.streaming.is_idle().then_some(()))
    }

    pub fn wait_until_ready(&mut self) -> Script {
        let all_ready =
            |world: &mut World| world.nodes().all(|it| world.is_ready(it)).then_some(());
        self.wait_for("every node to be ready", RECOVERY, all_ready).map_err(|mut failure| {
            let late = self.nodes().find(|node| !self.is_ready(*node));
            failure.detail += &format!(": {:?}", late.map(|node| self.status(node)));
            failure
        })
    }

    /// Repeats `attempt` until it succeeds, for as long as recovery may take.
    pub fn persist<T>(
        &mut self,
        mut attempt: impl FnMut(&mut World) -> Script<Result<T, String>>,
    ) -> Script<T> {
        // A leader has no room for changes while it remembers too many that it rejected.
        let end = self.now + RECOVERY + CONTROL_TIMEOUT;
        loop {
            match attempt(self)? {
                Ok(done) => return Ok(done),
                Err(_) if self.now < end => self.run_for(RETRY_PAUSE),
                Err(last) => return Err(failure("NoProgress", format_args!("{last} at {end:?}"))),
            }
        }
    }

    /// Asks `entry`, or any node, until the answer is final.
    pub fn ask(
        &mut self,
        entry: Option<NodeId>,
        request: &ControlRequest,
    ) -> Script<ControlResult> {
        self.persist(|world| {
            let entry = entry.or_else(|| world.any_entry()).expect("a node is up");
            let bound = UPLOAD_TIMEOUT + CONTROL_TIMEOUT;
            let result =
                world.wait_on(bound, |world, then| world.control(entry, request.clone(), then))?;
            Ok(match &result {
                Err(problem) if problem.code.is_transient() => {
                    Err(format!("n{} still answers {request:?} with {problem}", entry.0))
                }
                _ => Ok(result),
            })
        })
    }

    /// Safe to ask more than once.
    pub fn keyed_change(&mut self, service: ServiceId, change: Change) -> ControlRequest {
        let (key, if_generation, author) = (Some(self.new_key()), None, None);
        let age = Some(Duration::ZERO);
        ControlRequest::Change { service, change, key, if_generation, unix_ms: 0, author, age }
    }

    /// Uploads and deploys a new component, which must be acknowledged.
    pub fn deploy(&mut self, service: &ServiceId, entry: Option<NodeId>) -> Script {
        let draft = self.draft_deploy(service, 100);
        self.deploy_draft(service, entry, draft)
    }

    pub fn deploy_draft(
        &mut self,
        service: &ServiceId,
        entry: Option<NodeId>,
        (upload, change): (ControlRequest, Change),
    ) -> Script {
        let change = self.keyed_change(service.clone(), change);
        let rejected = |problem| failure("NoProgress", format_args!("{change:?} got {problem}"));
        let ControlRequest::Upload { component, .. } = upload else { unreachable!("it is one") };
        self.ask(entry, &upload)?.map_err(rejected)?;
        let mut result = self.ask(entry, &change)?;
        if result.as_ref().is_err_and(|it| it.code == Code::Conflict) {
            // The service is deleted, and has data.
            let purge = self.keyed_change(service.clone(), Change::Purge);
            _ = self.ask(entry, &purge)?;
            result = self.ask(entry, &change)?;
        }
        if result.as_ref().is_err_and(|it| it.code == Code::ComponentNotFound)
            && self.may_have_collected(component, self.shard_of(service))
        {
            // The upload was collected while the change waited for a leader to forget its rejections.
            self.run_for(CONTROL_TIMEOUT + secs(1));
            self.ask(entry, &upload)?.map_err(rejected)?;
            result = self.ask(entry, &change)?;
        }
        result.map(drop).map_err(rejected)
    }

    /// The checkers judge what is read here, like everything else that clients see.
    fn audit_service(&mut self, service: &ServiceId) -> Script {
        let acknowledged = self.clients.acknowledged.get(service).copied().unwrap_or_default();
        let live = self.ask(None, &ControlRequest::Service { service: service.clone() })?.is_ok();
        let limit = limits::PAGE_ITEMS_MAX;
        let request = ControlRequest::History { service: service.clone(), after: None, limit };
        let kept: BTreeSet<Generation> = match self.ask(None, &request)? {
            Ok(ControlReply::History(page)) => page.items.iter().map(|it| it.generation).collect(),
            _ => BTreeSet::new(),
        };
        let newest = kept.last().map_or(0, |it| it.0).max(acknowledged.0);
        let oldest = self.clients.resumed_at.get(service).map_or(1, |first| first.0);
        let mut due = (oldest..=newest)
            .rev()
            .take(if self.may_have_expired(service) { 1 } else { self.history_kept() as usize })
            .map(Generation);
        if let Some(lost) = due.find(|generation| !kept.contains(generation)) {
            return Err(failure("LostGeneration", format_args!("{service} lost {lost}: {kept:?}")));
        }
        let files = SMALL_FILES.iter().filter(|_| self.setup.workload.site_percent > 0);
        let file =
            |target: &&str| CallDraft { target: (*target).into(), ..CallDraft::plain(service) };
        let drafts: Vec<_> = files.map(file).chain([CallDraft::plain(service)]).collect();
        let mut calls = self.nodes().flat_map(|entry| drafts.iter().map(move |it| (entry, it)));
        calls.try_for_each(|(entry, draft)| if live { self.insist(entry, draft) } else { Ok(()) })
    }

    pub fn call_until_success(&mut self, entry: NodeId, service: &ServiceId) -> Script {
        self.insist(entry, &CallDraft::plain(service))
    }

    fn insist(&mut self, entry: NodeId, draft: &CallDraft) -> Script {
        self.persist(|world| {
            let answer = world.wait_on(world.setup.workload.timeout + secs(1), |world, then| {
                world.call(entry, draft.clone(), then);
            })?;
            Ok(match answer {
                Some(answer) if answer.outcome == OutcomeKind::Success => Ok(()),
                other => Err(format!("n{} still answers {draft:?} with {other:?}", entry.0)),
            })
        })
    }

    /// An open claim answers `call_in_progress`, which `ask` does not take as final.
    pub fn audit_keys(&mut self, decided_max: usize) -> Script {
        let (mut decided, open): (Vec<_>, Vec<_>) =
            self.clients.keys.clone().into_iter().partition(|(_, decided)| *decided);
        self.dice.shuffle(&mut decided);
        let kept = self.now.0 < self.setup.keys_are_kept().as_nanos() as u64;
        for ((service, key), decided) in decided.into_iter().take(decided_max).chain(open) {
            let request = ControlRequest::Outcome { service, key };
            if let Err(problem) = self.ask(None, &request)?
                && (problem.code != Code::NotFound || (decided && kept))
            {
                return Err(failure("LostOutcome", format_args!("{request:?} got {problem}")));
            }
        }
        Ok(())
    }

    /// All replicas of a group come to the same rows, and have or once had all its code.
    fn audit_replicas(&mut self) -> Script {
        let map = self.map.clone();
        for group in map.groups() {
            let what = format_args!("the replicas of {group} to be level");
            // While rows expire, a leader commits in each tick, and its followers reach each position later.
            let (replicas, mut seen) = (map.replicas(group), BTreeMap::<_, BTreeMap<_, _>>::new());
            let states: Vec<Chunk> = self.wait_for(what, RECOVERY, |world| {
                for &node in replicas {
                    let state = world.state_of(node, group)?;
                    seen.entry(state.position).or_default().insert(node, state);
                }
                let mut level = seen.extract_if(.., |_, states| states.len() == replicas.len());
                Some(level.next()?.1.into_values().collect())
            })?;
            if states.iter().any(|state| *state != states[0]) {
                let detail = format_args!("{group} differs at {:?}", states[0].position);
                return Err(failure("StatesDiverged", detail));
            }
        }
        for (hash, component) in self.observer.uploads.clone() {
            let shard = map.shard_of(hash);
            self.wait_for(format_args!("{shard} to have {component:?}"), RECOVERY, |world| {
                let copies = map.replicas(shard).iter().map(|node| {
                    let code = &world.machines[*node].disk.contents().code;
                    (code.is_whole(component), code.spoiled.contains(&component))
                });
                let copies: Vec<_> = copies.collect();
                let kept = copies.iter().any(|it| it.0) && !copies.contains(&(false, false));
                (kept || world.was_collected(component, shard)).then_some(())
            })?;
        }
        Ok(())
    }

    pub fn state_of(&mut self, node: NodeId, group: GroupId) -> Option<Chunk> {
        let store = &self.machines[node].process.as_ref()?.store;
        let read = Read::Snapshot { group, reader: AUDITOR, after: None, bytes_max: usize::MAX };
        let result = store.read(&read);
        store.release_snapshot(group, AUDITOR);
        if let Ok(ReadResult::Snapshot(chunk)) = result { chunk } else { None }
    }

    fn audit_leaks(&mut self) -> Script {
        // It takes seconds until a leader forgets its rejections, so not every run waits for that.
        let patient = self.dice.percent(10);
        let counts = |gauge: &&(&str, usize)| patient || gauge.0 != "leader_requests";
        let held = |world: &mut World, node| {
            let process = world.machines[node].process.as_ref()?;
            let running = process.hosts.iter().any(|host| host.is_busy());
            let status = world.status(node)?;
            let taken = [status.cells.busy, status.queued_calls, status.wanted_components];
            let gauges = process.node.gauges();
            let holds =
                running || taken != [0; 3] || gauges.iter().filter(counts).any(|(_, len)| *len > 0);
            holds.then(|| format!("{gauges:?} {status:?}"))
        };
        let quiet = self.wait_for("quiet", CONTROL_TIMEOUT + RECOVERY, |world| {
            let clean = world.nodes().all(|node| held(world, node).is_none());
            (clean && world.clients.are_idle()).then_some(())
        });
        quiet.map_err(|_| {
            failure("Leak", format_args!("{:?}", self.nodes().find_map(|node| held(self, node))))
        })
    }
}
