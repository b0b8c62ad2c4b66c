//! The holder's first stage: pins each call to its service's current generation.
//!
//! A call is pinned only under a route lease that runs after the call arrived, and only to a route
//! that reflects every entry applied so far. At a sublease holder, a sublease stands for both.

use std::sync::Arc;
use std::time::Duration;

use torpor_model::call::job::asks_for_job;
use torpor_model::call::{Call, Kind, Reply, Side, bind, never_started};
use torpor_model::fingerprint::KeyedRequest;
use torpor_model::overload::Overload;
use torpor_model::stream::Streams;
use torpor_model::{Code, Digest, Generation, Instant, Name, Problem, ServiceId};
use torpor_state::disk::ReadId;
use torpor_state::map::{GroupId, NodeId};
use torpor_state::planted::Bug;
use torpor_state::{self as state, Route, ShardResponse};

use super::cells::Submission;
use super::lookups::Lookups;
use super::route_cache::RouteCache;
use crate::call::StreamMessage;
use crate::call::caller_owner;
use crate::call::entry::DEADLINE_GRACE;
use crate::call::host_calls::InheritedClaim;
use crate::call::timeouts::Changes;
use crate::call::{AcceptedCall, BEHIND_CALLS, CallId, PinnedCall, ROUTE_WAIT};
use crate::config::{LEASE, TICK, max_elapsed, min_elapsed};
use crate::event::Effect;
use crate::io::{Io, Signal};
use crate::shard::lease::{LeaseRun, RouteLeases};
use crate::shares::{OfTenant, Shared};
use crate::telemetry::note::Note;
use crate::wire::CallMessage;

/// A stamp that is older than so many of a service's timeouts takes over an eighth of one.
const STAMP_AGES: u32 = 4;
/// With fewer under way, the load is not why a read outlasts a deadline.
const FEW_READS: usize = 32;

#[derive(Default)]
pub(crate) struct Resolver {
    cache: RouteCache,
    lookups: Lookups,
    changes: Changes,
    waiting: Shared<CallId, AcceptedCall>,
    /// Calls of this tick whose entries do not know how soon they end.
    pub short_timeouts: Vec<CallId>,
}

impl Resolver {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn has_call_from_before(&self, time: Instant) -> bool {
        self.waiting.any(|accepted| accepted.deadline.arrived <= time)
    }

    pub fn next_due(&self) -> Instant {
        self.waiting.next_due()
    }

    pub fn dispatch(&mut self, accepted: AcceptedCall, leases: &RouteLeases, io: &mut Io) {
        let id = accepted.id;
        if io.now >= accepted.accept_by && !io.planted(Bug::RunAbandoned) {
            return too_late(accepted, io);
        }
        let service = &accepted.call.service;
        let Some(lease) = leases.current(io.shard_of(service), io.now) else {
            return match leases.subleases.route(service, io.now) {
                Some((lease, record)) => {
                    pin(accepted, Some(record.clone()), (lease, leases), &self.changes, io)
                }
                None => accepted.send_back(io),
            };
        };
        if let Some(route) = self.cache.get(service) {
            return pin(accepted, route, (lease, leases), &self.changes, io);
        }
        let has_room = self.waiting.has_room(accepted.tenant(), io.config.bounds.calls);
        let Some(lookup) = has_room.then(|| self.lookups.join(service, io)).flatten() else {
            let problem = Overload::RouteQueue.into();
            return accepted.reject(problem, io);
        };
        lookup.calls.push(id);
        self.waiting.insert(id, accepted.deadline.refuse_by().min(io.now + ROUTE_WAIT), accepted);
    }

    /// Reads what these services' next calls will need.
    pub fn read_ahead(&mut self, soon: Vec<(ServiceId, Digest)>, io: &mut Io) {
        io.effects.push(Effect::ReadCodeAhead(soon.iter().map(|(_, code)| *code).collect()));
        for (service, _) in soon {
            self.at_hand(&service, io);
        }
    }

    /// The route, if it is in memory. Otherwise it is read, unless that takes room that calls need.
    fn at_hand(&mut self, service: &ServiceId, io: &mut Io) -> Option<Arc<Route>> {
        let route = self.cache.get(service);
        if route.is_none() && self.lookups.len() < io.config.bounds.calls.div_ceil(2) {
            self.lookups.join(service, io);
        }
        route.flatten()
    }

    /// The current generation and the end of the route lease, for a peer that will ask again.
    pub fn current(
        &mut self,
        service: &ServiceId,
        leases: &RouteLeases,
        io: &mut Io,
    ) -> Option<(Arc<Route>, Instant)> {
        let lease_ends = leases.ends(leases.current(io.shard_of(service), io.now)?, io.now)?;
        Some((self.at_hand(service, io)?, lease_ends))
    }

    /// The route that a call would get now, if this node has it in memory.
    pub fn present(
        &mut self,
        service: &ServiceId,
        leases: &RouteLeases,
        io: &mut Io,
    ) -> Option<Arc<Route>> {
        let sublet = leases.subleases.route(service, io.now).map(|(_, route)| route.clone());
        self.current(service, leases, io).map(|(route, _)| route).or(sublet)
    }

    /// The longest that a recent call may take, whichever replica has it, and the same if that replica
    /// was no further behind than this one when the call came, `age` ago.
    pub fn timeout_of(
        &mut self,
        service: &ServiceId,
        age: Duration,
        leases: &RouteLeases,
        io: &mut Io,
    ) -> Option<(Duration, Duration)> {
        // Calls that wait for slow reads are all asked about, and must not each cause another.
        if self.lookups.len() >= BEHIND_CALLS / 2 && !self.cache.contains(service) {
            return None;
        }
        let (record, _) = self.current(service, leases, io)?;
        let (shard, current) = (io.shard_of(service), record.longest_timeout()?);
        let longest_since = |time| self.changes.longest(service, shard, current, time);
        longest_since(Instant(0)).zip(longest_since(io.now - max_elapsed(age)))
    }

    pub fn forget_old_changes(&mut self, now: Instant) {
        self.changes.tick(now);
    }

    pub fn read(
        &mut self,
        read: ReadId,
        service: &ServiceId,
        found: ShardResponse,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        match found {
            _ if self.lookups.get(service).is_none_or(|lookup| lookup.read != read) => {}
            ShardResponse::Route(route) => self.learn(service, route, leases, io),
            // A suspended tenant gets no room in the cache.
            ShardResponse::Rejected(refusal) => self.end_lookup(service, Err(refusal), leases, io),
            other => unreachable!("{other:?} is no route"),
        }
    }

    /// The tenant has a new standing in `group`.
    pub fn standing_changed(&mut self, group: GroupId, tenant: &Name, io: &mut Io) {
        let outdated = |shard, service: &ServiceId| shard == group && service.tenant == *tenant;
        self.cache.retain(|shard, service| !outdated(shard, service));
        self.lookups.read_again(outdated, io);
    }

    pub fn route_changed(
        &mut self,
        service: &ServiceId,
        record: &Arc<Route>,
        earlier_timeout: Option<Duration>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        if let Some(earlier) = earlier_timeout.filter(|it| Some(*it) != record.longest_timeout()) {
            self.changes.replace(service, earlier, io.now);
        }
        // A read that is under way may have missed the change, so its result will be ignored.
        let overtaken = self.lookups.get(service).is_some();
        if overtaken {
            io.note(Note::LookupOvertaken, None);
        }
        if overtaken && record.release.is_none() {
            // A suspended tenant may delete, and only a read tells whether its calls are refused.
            self.lookups.read_again(|_, it| it == service, io);
        } else if overtaken || (self.cache.contains(service) && !io.planted(Bug::StaleRouteCache)) {
            self.learn(service, Some(record.clone()), leases, io);
        }
    }

    /// A snapshot may have changed any route of `group`.
    pub fn state_replaced(&mut self, group: GroupId, io: &mut Io) {
        self.cache.retain(|shard, _| shard != group);
        self.changes.replace_all(group, io.now);
        self.lookups.read_again(|shard, _| shard == group, io);
    }

    /// This node has other groups now, and what it was reading may have been in none of them.
    pub fn groups_replaced(&mut self, io: &mut Io) {
        let (map, node) = (&io.config.map, io.config.node);
        self.cache
            .retain(|shard, _| map.group(shard).is_some_and(|it| it.replicas.contains(&node)));
        self.lookups.read_again(|_, _| true, io);
    }

    fn learn(
        &mut self,
        service: &ServiceId,
        route: Option<Arc<Route>>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        self.cache.put(
            service,
            io.shard_of(service),
            route.clone(),
            io.config.bounds.route_cache_bytes,
        );
        self.end_lookup(service, Ok(route), leases, io);
    }

    fn end_lookup(
        &mut self,
        service: &ServiceId,
        route: Result<Option<Arc<Route>>, Problem>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let calls = self.lookups.end(service, io.now);
        for mut accepted in calls.into_iter().filter_map(|id| self.waiting.remove(id)) {
            match (leases.current(io.shard_of(service), io.now), route.clone()) {
                (Some(lease), Ok(route)) => {
                    pin(accepted, route, (lease, leases), &self.changes, io)
                }
                (Some(lease), Err(refusal)) => {
                    accepted.arrival.route_ends = leases.ends(lease, io.now);
                    accepted.reject(refusal, io);
                }
                (None, _) => accepted.send_back(io),
            }
        }
    }

    pub fn calls_from(&self, entry: NodeId) -> Vec<CallId> {
        self.waiting.keys_where(|id, _| id.entry == entry)
    }

    pub fn extend(&mut self, id: CallId, timeout: Duration) {
        let accepted = self.waiting.get_mut(id);
        accepted.into_iter().for_each(|accepted| accepted.deadline.extend(timeout));
    }

    pub fn abandon(&mut self, id: CallId) {
        self.waiting.remove(id);
    }

    pub fn poll(&mut self, io: &mut Io) {
        while let Some((_, accepted)) = self.waiting.pop_due(io.now) {
            // Calls keep coming while a read is stuck, and their IDs must not pile up behind it.
            if let Some(lookup) = self.lookups.get(&accepted.call.service)
                && lookup.calls.len() > 2 * self.waiting.len()
            {
                lookup.calls.retain(|id| self.waiting.get(*id).is_some());
            }
            let is_hasty = io.now >= accepted.deadline.refuse_by();
            let problem = match is_hasty && self.lookups.len() < FEW_READS {
                true => Code::RouteUnavailable.because("the route was not read by the deadline"),
                false => Overload::RouteWait.into(),
            };
            accepted.reject(problem, io);
        }
    }
}

fn too_late(accepted: AcceptedCall, io: &mut Io) {
    io.note(Note::DispatchTooOld, None);
    accepted.reject(Code::RouteUnavailable.because("the call reached its holder too late"), io);
}

fn pin(
    mut accepted: AcceptedCall,
    route: Option<Arc<Route>>,
    (lease, leases): (LeaseRun, &RouteLeases),
    changes: &Changes,
    io: &mut Io,
) {
    accepted.arrival.route_ends = leases.ends(lease, io.now);
    if let Some(Err(problem)) = route.as_ref().map(|it| caller_owner::check(&accepted.call, it)) {
        return accepted.reject(problem, io);
    }
    let (service, Call { kind, request, key, .. }) = (&accepted.call.service, &accepted.call);
    let is_keyed_job =
        key.is_some() && matches!(kind, Kind::Client | Kind::Service) && asks_for_job(request);
    let of_jobs = route.as_ref().filter(|_| is_keyed_job).map(|it| it.generation);
    let Some(record) = route.as_ref().filter(|it| it.life.exists()) else {
        let problem = state::not_found(service);
        return unrouted(accepted, problem, None, of_jobs, io);
    };
    if let Some(refusal) = record.life.refusal(service) {
        return accepted.reject(refusal, io);
    }
    let release = record.release.as_ref().expect("a service that serves has one");
    let mut binding = match bind(&accepted.call, release, || io.draw()) {
        Ok(binding) => binding,
        Err(problem) if is_keyed_job => return unrouted(accepted, problem, None, of_jobs, io),
        Err(problem) => return accepted.reject(problem, io),
    };
    if io.planted(Bug::AttemptOnAnySide) && accepted.call.kind.is_attempt() {
        binding.lot = io.draw();
        binding.component = release.revision(binding.lot).component(&accepted.call.request.target);
    }
    let (lot, revision) = (binding.lot, release.revision(binding.lot));
    let streams = &mut accepted.call.request.streams;
    if *streams == Streams::Both && binding.streams < Streams::Both {
        return accepted.tell_stream(StreamMessage::WantWhole, io);
    }
    *streams = binding.streams.min(*streams);
    // Its result will need this, so the question goes beside the wake and the run. A key-value operation
    // brings the answer anyway.
    let has_data = !revision.capabilities.key_value_stores.is_empty();
    if io.peers.shares_clock(accepted.id.entry) && accepted.call.key.is_none() && !has_data {
        io.peers.clock.check_route(accepted.arrival.received);
    }
    let Some(component) = binding.component else {
        let problem = Code::ServiceNotFound.because(format!("no route of {service} has this path"));
        let canary = !std::ptr::eq(&release.stable, revision);
        let side = revision.routes.first().map(|it| Side { canary, revision: it.component });
        return unrouted(accepted, problem, side.map(|it| (record.generation, it)), of_jobs, io);
    };
    let (timeout, age) = (revision.limits.timeout.0, io.now - accepted.deadline.arrived);
    // Its claim would lose too much of that time. The way back brings its entry a new stamp.
    if accepted.call.key.is_some() && accepted.stamp_age > (STAMP_AGES * timeout).max(TICK * 3) {
        return accepted.send_back(io);
    }
    accepted.arrival.timeout = Some(timeout);
    let is_short = timeout < accepted.deadline.longest.min(LEASE);
    let dated = accepted.call.check_arrival(age, accepted.deadline.timeout.min(timeout));
    let timeout = match dated.and_then(|()| accepted.call.time_allowed(timeout)) {
        Ok(allowed) => allowed,
        Err(problem) => return accepted.reject(problem, io),
    };
    // A call cannot be dated before this machine's boot, so the time before that comes off its own.
    let left = timeout.min(accepted.deadline.longest).saturating_sub(accepted.before_boot);
    if age >= left {
        return accepted.reject(never_started(), io);
    }
    accepted.arrival.allowed = (timeout < accepted.deadline.longest).then_some(timeout);
    accepted.deadline = accepted.deadline.capped(left);
    let (id, is_forwarded) = (accepted.id, accepted.id.entry != io.config.node);
    if is_forwarded && (age > LEASE || changes.concern(&accepted.call.service, lease.group)) {
        // Its entry may have another generation's timeout from a replica. An old call can have outlasted
        // the memory of that change.
        id.tell(CallMessage::Timeout { id: id.request, timeout, likely: None }, io);
    } else if is_forwarded && is_short {
        io.signal(Signal::ShortTimeout(accepted.id));
    }
    // These are tried again when they are refused, so none waits long on a schedule or a claim that may be gone.
    let is_background = accepted.call.kind.is_background();
    let mut start_by = if is_background { io.now + min_elapsed(LEASE) } else { Instant::NEVER };
    if is_forwarded && accepted.call.key.is_none() {
        start_by = start_by.min(accepted.given_up_at());
    }
    if let Err(problem) = binding.present(&mut accepted.call, record.floor(), &io.config.domain) {
        return accepted.reject(problem, io);
    }
    let (record, stops_at, acts_until) = (record.clone(), accepted.deadline.at(), Instant(0));
    caller_owner::remove(&mut accepted.call.request);
    let inherited_claims = InheritedClaim::take(&mut accepted.call.request);
    let call = &accepted.call;
    let either = call.key.clone().filter(|_| call.has_key_for_either()).map(|key| {
        KeyedRequest::new(call.service.clone(), key, &mut call.request.clone(), &io.config.domain)
    });
    let begun = binding.is_submission.then(|| Submission::begin(&mut accepted.call, release, io));
    let submission = match begun.transpose() {
        Ok(submission) => submission.map(Box::new),
        Err(problem) if is_keyed_job => return unrouted(accepted, problem, None, of_jobs, io),
        Err(problem) => return accepted.reject(problem, io),
    };
    let pinned = Box::new(PinnedCall {
        accepted,
        lease,
        record,
        lot,
        component,
        start_by,
        stops_at,
        acts_until,
        write_claim: None,
        inherited_claims,
        written: Default::default(),
        host_time: Default::default(),
        submission,
    });
    io.signal(match either {
        Some(request) => Signal::AskOtherPlace(pinned, request.into()),
        None => pinned.next_stage(),
    });
}

impl AcceptedCall {
    /// When its entry may answer that the time is up, of which it sends no word. The deadline here is later by
    /// the quickest transit. An old stamp dates the arrival too early by up to both clocks' drift, which must refuse no call.
    fn given_up_at(&self) -> Instant {
        let drift = max_elapsed(self.stamp_age) - min_elapsed(self.stamp_age);
        let span = min_elapsed(self.deadline.longest + DEADLINE_GRACE.max(drift));
        self.earliest_arrival + span
    }
}

fn unrouted(
    mut accepted: AcceptedCall,
    problem: Problem,
    chosen: Option<(Generation, Side)>,
    of_jobs: Option<Generation>,
    io: &mut Io,
) {
    caller_owner::remove(&mut accepted.call.request);
    let (generation, side) = chosen.unzip();
    let refusal = Reply { generation, side, ..accepted.rejection(problem, io) };
    match accepted.call.key {
        Some(_) => io.signal(Signal::Recall(Box::new(accepted), Box::new(refusal), of_jobs)),
        None => accepted.reply(refusal, io),
    }
}
