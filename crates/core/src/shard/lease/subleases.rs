//! The hot services that this node runs, though it is no replica of their shards.
//!
//! A generation is started only while a sublease for that very generation runs, and only once its
//! code is here. The one before serves meanwhile, for as long as its own sublease lasts. Calls in
//! flight go on while subleases for any generation follow each other without a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use torpor_fair::Tally;
use torpor_model::{Digest, Generation, Instant, Name, ServiceId};
use torpor_state::Route;
use torpor_state::map::{GroupId, Hash, home};

use super::{LeaseRun, SUBLEASE};
use crate::code::in_use::InUse;
use crate::config::TICK;
use crate::io::{Io, Signal};
use crate::telemetry::note::Note;
use crate::wire::{LeaseMessage, Message, SubleaseMessage};

/// All subleases are renewed together, on every third tick, so those of one pool share an envelope.
const RENEW_AFTER: Duration = Duration::from_millis(250);
/// A sublease is this old once a renewal has brought nothing until the next is due, or only the rest of a
/// dying route lease. A slow network alone does not make it so.
const OVERDUE_AFTER: Duration = RENEW_AFTER.saturating_add(TICK.saturating_mul(3));
/// A service leaves this long after it was last warm, or else with its last call.
const COOLING: Duration = Duration::from_secs(2);
/// Sublease holders that cannot serve yet. Overload makes much look hot, and each one fetches code. A tenant
/// gets another only while it has fewer than are free.
const OPENING_MAX: usize = 8;
const FETCH_AGAIN_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct HeldSubleases {
    services: BTreeMap<ServiceId, HeldSublease>,
    tenants: Tally,
    /// The end of each run.
    runs: BTreeMap<LeaseRun, Instant>,
    renew_at: Instant,
    /// A file can be served only from the disk, and is fetched only once its call has begun.
    lacks_room_for_files: bool,
}

struct HeldSublease {
    epoch: u64,
    warm_until: Instant,
    run: Option<LeaseRun>,
    /// Renewals since the last grant. Each goes to another replica.
    unanswered: usize,
    /// The last renewal is known to have brought nothing.
    is_declined: bool,
    serving: Option<Sublease>,
    /// A newer generation, which lacks some of its code.
    next: Option<Sublease>,
    lacking: BTreeSet<Digest>,
    fetch_at: Instant,
    /// Earlier generations that calls still run on. Each call holds its record.
    retired: Vec<Arc<Route>>,
}

struct Sublease {
    record: Arc<Route>,
    until: Instant,
}

impl HeldSubleases {
    pub fn len(&self) -> usize {
        self.services.len()
    }

    /// What a new call of `service` may be pinned to here.
    pub fn route(&self, service: &ServiceId, now: Instant) -> Option<(LeaseRun, &Arc<Route>)> {
        let hosted = self.services.get(service).filter(|hosted| now < hosted.warm_until)?;
        let serving = hosted.serving.as_ref().filter(|serving| now < serving.until)?;
        if self.lacks_room_for_files && routes(&serving.record).any(|route| route.files.is_some()) {
            return None;
        }
        serving.record.release.as_ref().and(Some((hosted.run?, &serving.record)))
    }

    pub fn ends(&self, run: LeaseRun, now: Instant) -> Option<Instant> {
        self.runs.get(&run).copied().filter(|ends| now < *ends)
    }

    /// Keeps a service that is here. One that is `hot` comes here, if there is room.
    pub fn warm(&mut self, service: ServiceId, hot: bool, io: &mut Io) {
        if let Some(hosted) = self.services.get_mut(&service) {
            hosted.warm_until = io.now + COOLING;
        } else if hot
            && self.tenants.has_room(&service.tenant, io.config.bounds.hot_services)
            && self.may_open(&service.tenant)
        {
            let mut hosted = HeldSublease::new(io);
            hosted.renew(&service, io);
            self.tenants.add(&service.tenant);
            self.services.insert(service, hosted);
        }
    }

    fn may_open(&self, tenant: &Name) -> bool {
        let opening = || self.services.iter().filter(|(_, it)| it.serving.is_none());
        let own = opening().filter(|(service, _)| service.tenant == *tenant).count();
        own + opening().count() < OPENING_MAX
    }

    pub fn granted(
        &mut self,
        service: &ServiceId,
        epoch: u64,
        generation: Generation,
        record: Option<Arc<Route>>,
        until: Instant,
        io: &mut Io,
    ) {
        let Some(hosted) = self.services.get_mut(service).filter(|it| it.epoch == epoch) else {
            return;
        };
        (hosted.unanswered, hosted.is_declined) = (0, false);
        hosted.end_lapsed_run(&mut self.runs, io);
        if io.now < until {
            let start = || LeaseRun::sublet(io.shard_of(service), io.number());
            let ends = self.runs.entry(*hosted.run.get_or_insert_with(start)).or_default();
            *ends = until.max(*ends);
        }
        let floor = hosted.floor();
        if let Some(record) = record.filter(|_| generation > hosted.newest()) {
            hosted.prepare(Sublease { record, until }, io);
        }
        let held = hosted.serving.iter_mut().chain(&mut hosted.next);
        held.filter(|it| it.record.generation == generation)
            .for_each(|it| it.until = it.until.max(until));
        hosted.advance(service, floor, io);
    }

    /// A move has made this node the only replica of `group`, so nobody renews its subleases. Their calls go on
    /// under its own route lease, which `ends` then. None starts by that.
    pub fn go_on_under(&mut self, group: GroupId, ends: Instant, io: &Io) {
        let own = self.services.iter().filter(|(service, _)| io.shard_of(service) == group);
        for run in own.filter_map(|(_, hosted)| hosted.run) {
            let until = self.runs.get_mut(&run).filter(|until| io.now < **until);
            until.into_iter().for_each(|until| *until = ends.min(io.now + SUBLEASE).max(*until));
        }
    }

    /// Of a renewal with all replicas, another may have granted it.
    pub fn declined(&mut self, service: &ServiceId, epoch: u64) {
        let hosted = self.services.get_mut(service).filter(|it| it.epoch == epoch);
        hosted.into_iter().for_each(|hosted| hosted.is_declined |= hosted.unanswered > 0);
    }

    pub fn code_fetched(&mut self, component: Digest, whole: bool, io: &mut Io) {
        for (service, hosted) in &mut self.services {
            if whole && hosted.lacking.remove(&component) {
                hosted.advance(service, hosted.floor(), io);
            } else if hosted.lacking.contains(&component) {
                hosted.fetch_at = io.now + FETCH_AGAIN_AFTER;
            }
        }
    }

    /// No row of this node need name it.
    pub fn list_code(&self, in_use: &mut InUse) {
        let held = self.services.values().flat_map(|it| it.serving.iter().chain(&it.next));
        for Sublease { record, .. } in held {
            routes(record).for_each(|route| in_use.add(route.component, route.files.is_some()));
            in_use.components.extend(images(record));
        }
    }

    /// Forgets the services whose hashes are `void`, and ends their calls. Returns whether there were any.
    pub fn revoke(&mut self, void: impl Fn(Hash) -> bool, io: &mut Io) -> bool {
        let before = self.len();
        for (service, hosted) in self.services.extract_if(.., |it, _| void(Hash::of_service(it))) {
            self.tenants.remove(&service.tenant);
            if let Some(run) = hosted.run {
                self.runs.remove(&run);
                io.signal(Signal::LeaseLapsed(run.group));
            }
        }
        self.len() < before
    }

    pub fn tick(&mut self, io: &mut Io) {
        self.lacks_room_for_files = !io.disk.may_cache_files();
        let is_due = io.now >= self.renew_at;
        if is_due {
            self.renew_at = io.now + RENEW_AFTER;
        }
        self.services.retain(|service, hosted| {
            hosted.end_lapsed_run(&mut self.runs, io);
            hosted.retired.retain(is_in_use);
            let mut records = hosted.serving.iter().map(|it| &it.record).chain(&hosted.retired);
            let is_cold = io.now >= hosted.warm_until || io.stopping.has_begun();
            if is_cold && !records.any(is_in_use) {
                hosted.tell_replicas(service, SubleaseMessage::End, io);
                hosted.run.iter().for_each(|run| _ = self.runs.remove(run));
                self.tenants.remove(&service.tenant);
                return false;
            }
            hosted.advance(service, hosted.floor(), io);
            let left = hosted.run.map(|run| self.runs[&run] - io.now);
            let is_overdue =
                left.is_some_and(|it| hosted.is_declined || it <= SUBLEASE - OVERDUE_AFTER);
            if is_overdue && !is_pool_late(service, io) {
                hosted.renew_with_all(service, io);
            } else if is_due || (hosted.run.is_none() && !io.peers.is_crowd()) {
                hosted.renew(service, io);
            }
            true
        });
    }
}

/// Then all of a large cluster's sublease holders are overdue at once, and asking more would keep them so.
fn is_pool_late(service: &ServiceId, io: &Io) -> bool {
    let replicas = io.config.map.replicas(io.shard_of(service));
    replicas.iter().filter(|it| io.peers.is_late(**it, io.now)).count() * 2 > replicas.len()
}

fn is_in_use(record: &Arc<Route>) -> bool {
    Arc::strong_count(record) > 1
}

fn routes(record: &Route) -> impl Iterator<Item = &torpor_model::Route> {
    record.release.iter().flat_map(|it| it.revisions()).flat_map(|revision| &revision.routes)
}

fn images(record: &Route) -> impl Iterator<Item = Digest> {
    record.release.iter().flat_map(|it| it.revisions()).flat_map(|it| it.images.values().copied())
}

impl Sublease {
    fn components(&self) -> impl Iterator<Item = Digest> {
        routes(&self.record).map(|route| route.component).chain(images(&self.record))
    }
}

impl HeldSublease {
    fn new(io: &mut Io) -> HeldSublease {
        HeldSublease {
            epoch: io.number(),
            warm_until: io.now + COOLING,
            run: None,
            unanswered: 0,
            is_declined: false,
            serving: None,
            next: None,
            lacking: BTreeSet::new(),
            fetch_at: Instant::NEVER,
            retired: Vec::new(),
        }
    }

    /// No generation below this is ever started again.
    fn floor(&self) -> Generation {
        let oldest = self.serving.as_ref().or(self.next.as_ref());
        oldest.map_or(Generation(0), |it| it.record.generation)
    }

    fn newest(&self) -> Generation {
        self.next.as_ref().map_or(self.floor(), |it| it.record.generation)
    }

    fn prepare(&mut self, next: Sublease, io: &Io) {
        let here: BTreeSet<_> = self.serving.iter().flat_map(Sublease::components).collect();
        self.lacking = next.components().filter(|component| !here.contains(component)).collect();
        (self.next, self.fetch_at) = (Some(next), io.now);
    }

    /// Moves on to the next generation when it can or must, and confirms a floor above `floor`.
    fn advance(&mut self, service: &ServiceId, floor: Generation, io: &mut Io) {
        let (group, ready) = (io.shard_of(service), self.lacking.is_empty());
        if self.next.is_some() {
            let over = self.serving.take_if(|serving| ready || io.now >= serving.until);
            if over.is_some() {
                io.note(if ready { Note::OutpostSwitched } else { Note::OutpostLackedCode }, None);
            }
            self.retired.extend(over.map(|serving| serving.record));
            self.serving = self.next.take_if(|_| ready).or(self.serving.take());
        }
        if io.now >= self.fetch_at {
            self.fetch_at = Instant::NEVER;
            for &component in &self.lacking {
                io.signal(Signal::CodeUnusable(component, group));
            }
        }
        if floor > Generation(0) && self.floor() > floor {
            self.tell_replicas(service, SubleaseMessage::Confirm { floor: self.floor() }, io);
        }
    }

    fn tell_replicas(&self, service: &ServiceId, message: SubleaseMessage, io: &mut Io) {
        for replica in io.config.map.clone().replicas(io.shard_of(service)) {
            io.send(*replica, LeaseMessage::Sublease(service.clone(), self.epoch, message.clone()));
        }
    }

    fn end_lapsed_run(&mut self, runs: &mut BTreeMap<LeaseRun, Instant>, io: &mut Io) {
        if let Some(run) = self.run.take_if(|run| io.now >= runs[run]) {
            runs.remove(&run);
            io.note(Note::SubleaseLapsed, run.group);
            io.signal(Signal::LeaseLapsed(run.group));
        }
    }

    /// The service's home is sure to have its route at hand, so it gives the first sublease. Renewals go to
    /// a replica of the node's own choice, which divides the sublease holders over all of them. In a large
    /// cluster the first does too.
    fn renew(&mut self, service: &ServiceId, io: &mut Io) {
        let (group, own) = (io.shard_of(service), Hash(io.config.node.0.into()));
        let hash = if self.run.is_some() || io.peers.is_crowd() {
            Hash(own.mix(0))
        } else {
            Hash::of_service(service)
        };
        io.peers.expect(group, io.config.map.replicas(group), io.now);
        // A move can make this node a replica, whose cache would keep a shared record in use.
        let mut replicas = io.holders(group);
        replicas.retain(|replica| *replica != io.config.node);
        if let Some(replica) = home(hash, self.unanswered, &replicas) {
            io.send(replica, self.renewal(service));
            self.unanswered += 1;
        } else {
            self.is_declined = true;
        }
    }

    /// Calls in flight end with the run, so it asks each replica, also those that take no calls just now.
    fn renew_with_all(&self, service: &ServiceId, io: &mut Io) {
        let (group, node, map) = (io.shard_of(service), io.config.node, io.config.map.clone());
        io.chase(group);
        for replica in map.replicas(group).iter().filter(|replica| **replica != node) {
            io.send(*replica, self.renewal(service));
        }
    }

    fn renewal(&self, service: &ServiceId) -> Message {
        let records = self.serving.iter().map(|it| &it.record).chain(&self.retired);
        let sites = records.flat_map(|it| routes(it)).filter(|route| route.files.is_some());
        let listings = sites.map(|route| route.component).collect();
        let renew = SubleaseMessage::Renew { floor: self.floor(), known: self.newest(), listings };
        LeaseMessage::Sublease(service.clone(), self.epoch, renew).into()
    }
}
