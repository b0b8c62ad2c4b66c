//! A node: every protocol in one place, and the routing between them. It decides nothing itself.

mod bearings;
mod rescue;
mod reshape;
mod stop;
mod writes;

use std::collections::{BTreeMap, BTreeSet};

use torpor_model::Instant;
use torpor_model::api::{ClusterStatus, NodeStatus, ReplicaStatus};
use torpor_model::host_call::FromGuest;

use self::bearings::Bearings;
use self::rescue::Rescue;
use self::reshape::Reshape;
pub(crate) use self::stop::Stopping;
use self::writes::Writes;
use crate::accounts;
use crate::activity::Activities;
use crate::asks::Asker;
use crate::call::{CallId, Cells, Entry, HostCalls, Keyed, Resolver};
use crate::config::{Config, TICK};
use crate::consensus::Replica;
use crate::control::{Control, ControlReply, ControlRequest};
use crate::disk::{ReadId, ReadResult, Recovered};
use crate::event::{Effect, Event};
use crate::group::Group;
use crate::io::{Io, Reader, Signal};
use crate::lease::{RouteLeases, Stay, receive_sublease};
use crate::logs::Logs;
use crate::map::{GroupId, NodeId};
use crate::note::Note;
use crate::planted::Bug;
use crate::repair::Repair;
use crate::state::Found;
use crate::wire::{Advert, AskId, Envelope, Message};

pub struct Node {
    io: Io,
    next_tick: Instant,
    /// Something but a plain call has happened since the groups were polled, as most often nothing has.
    stirred: bool,
    writes: Writes,
    groups: BTreeMap<GroupId, Group>,
    leases: RouteLeases,
    entry: Entry,
    resolver: Resolver,
    keyed: Keyed,
    cells: Cells,
    host_calls: HostCalls,
    control: Control,
    logs: Logs,
    activities: Activities,
    repair: Repair,
    reshape: Reshape,
    rescue: Rescue,
    bearings: Bearings,
}

impl Node {
    pub fn new(mut config: Config, mut recovered: Recovered, now: Instant) -> Node {
        let map = recovered.map.unwrap_or(config.map);
        config.map = map.clone();
        let mut io = Io::new(config, now);
        io.effects.push(Effect::Map(map.clone()));
        let mut node = Node {
            next_tick: now,
            stirred: true,
            writes: Writes::default(),
            groups: BTreeMap::new(),
            leases: RouteLeases::new(now),
            entry: Entry::default(),
            resolver: Resolver::default(),
            keyed: Keyed::default(),
            cells: Cells::new(&io.config.bounds),
            host_calls: HostCalls::default(),
            control: Control::default(),
            logs: Logs::default(),
            activities: Activities::new(now),
            repair: Repair::new(recovered.wanted_count, &io),
            reshape: Reshape::default(),
            rescue: Rescue::default(),
            bearings: Bearings::new(
                recovered.groups.remove(&GroupId::MAP).unwrap_or_default().trust,
            ),
            io,
        };
        for id in map.followed_by(node.io.config.node) {
            let recovered = recovered.groups.remove(&id).unwrap_or_default();
            node.start_group(id, Replica::new(id, recovered, &node.io));
        }
        node
    }

    /// Takes one event. Read the clock after the event was received, never before.
    pub fn handle(&mut self, now: Instant, event: Event) {
        if !self.io.planted(Bug::CachedNow) {
            self.set_time(now);
        }
        self.stirred |= !match &event {
            Event::Call { .. } | Event::Finished(..) => true,
            Event::Envelope { envelope, .. } => {
                envelope.messages.first().is_some_and(Message::is_of_plain_call)
            }
            _ => false,
        };
        let (io, leases) = (&mut self.io, &self.leases);
        match event {
            Event::Call { id, call, arrived } => {
                self.entry.call(id, call, arrived, &self.cells, leases, io);
            }
            Event::HungUp { id } => self.entry.hung_up(id, io),
            Event::Control { id, request: ControlRequest::Node } => {
                let reply = Ok(ControlReply::Node(self.status(now)));
                self.io.effects.push(Effect::ControlReply { id, reply });
            }
            Event::Control { id, request: ControlRequest::Recover { body, unix_ms } } => {
                self.recover(id, body, unix_ms);
            }
            Event::Control { id, request } => self.control.request(id, request, io),
            Event::Envelope { from, envelope } => self.open(from, envelope),
            Event::LinkBroke { peer } => {
                io.peers.link_broke(peer, io.now);
                self.part_with(peer);
            }
            Event::WallClock(unix) => io.wall_clocks.set(io.config.node, unix, now),
            Event::Traffic { start_seconds, traffic } => {
                self.activities.add(start_seconds, *traffic)
            }
            Event::Written(written) => self.written(written),
            Event::Read { id, result } => self.read(id, result),
            Event::CodePushed { upload, to, synced } => self.control.pushed(upload, to, synced, io),
            Event::CodeFetched { component, synced } => self.repair.fetched(component, synced, io),
            Event::Code(event) => self.repair.handle(event, io),
            Event::HostUp(host) => self.cells.host_up(host),
            Event::HostBeat(host) => self.cells.host_beat(host),
            Event::HostDown(host) => {
                self.host_calls.host_down(host, io);
                self.cells.host_down(host, io);
            }
            Event::Finished(_, finished) => {
                self.host_calls.activation_ended(finished.id, io);
                self.cells.finished(finished, leases, io);
            }
            Event::Guest(FromGuest::Call(id, call)) => {
                self.host_calls.call(id, call, &self.cells, leases, io);
            }
            Event::Guest(FromGuest::Output(output)) => self.logs.add(*output, io),
            Event::Outbound { id, result } => self.host_calls.answer(id, result, io),
            Event::Stop(stop) => io.stopping.advance(stop, io.now),
        }
        self.settle();
    }

    /// Runs what is due, sends what the last events gathered, and hands over all effects.
    /// Call it after each batch of events, and at [`Node::next_wakeup`].
    pub fn poll(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.set_time(now);
        if now >= self.next_tick {
            // Ticks that were missed are not made up for: a frozen node has observed nothing.
            self.next_tick = (self.next_tick + TICK).max(now + TICK / 2);
            self.tick();
            self.stirred = true;
        }
        self.stirred |= self.leaders_due() <= now;
        loop {
            let (io, leases) = (&mut self.io, &self.leases);
            self.cells.poll(leases, io);
            self.host_calls.poll(io);
            self.keyed.poll(io);
            self.resolver.poll(io);
            self.entry.poll(&self.cells, leases, io);
            self.control.poll(io);
            self.logs.poll(io);
            self.activities.poll(io);
            if !self.stirred && io.signals.is_empty() {
                break;
            }
            self.stirred = true;
            self.groups
                .values_mut()
                .for_each(|group| group.poll(self.repair.wanted_count, &self.reshape.copied, io));
            let closed_some = self.follow_map();
            self.cells.stands_aside =
                self.io.stopping.has_begun() || self.repair.stands_aside(&self.io);
            if self.io.peers.advertise(self.advert(), now) {
                self.io.resend_asks();
            }
            if self.io.signals.is_empty() && !closed_some {
                break;
            }
            self.settle();
        }
        if std::mem::take(&mut self.stirred) {
            self.start_writes();
        }
        effects.append(&mut self.io.effects);
        self.io.peers.flush(now, effects);
    }

    pub fn next_wakeup(&self) -> Instant {
        let calls = [self.entry.next_due(), self.resolver.next_due(), self.keyed.next_due()];
        let others = [
            self.cells.next_due(),
            self.host_calls.next_due(),
            self.logs.next_due(),
            self.activities.next_due(),
            self.control.next_due(),
        ];
        calls.into_iter().chain(others).fold(self.next_tick.min(self.leaders_due()), Instant::min)
    }

    fn leaders_due(&self) -> Instant {
        let leaders = self.groups.values().filter_map(|group| group.leader.as_ref());
        leaders.map(|leader| leader.next_due()).fold(Instant::NEVER, Instant::min)
    }

    fn set_time(&mut self, now: Instant) {
        assert!(now >= self.io.now, "a node's clock never runs backwards");
        self.io.now = now;
    }

    fn tick(&mut self) {
        let stalled = self.writes.tick();
        self.tick_map();
        self.tick_rescue();
        let io = &mut self.io;
        self.entry.tick(io);
        self.groups.values_mut().for_each(|group| group.tick(stalled, &mut self.leases, io));
        self.leases.sublessor.tick(io);
        self.leases.outposts.tick(io);
        self.cells.tick(io);
        self.keyed.tick(io);
        self.control.tick(io);
        accounts::tick(io);
        self.repair.tick(io);
        let shards = self.groups.iter().filter(|(id, _)| !id.is_root());
        if self.bearings.found || io.planted(Bug::CollectUnawares) {
            self.repair
                .collector
                .tick(shards.map(|(id, group)| (*id, group.replica.applied())), io);
        }
        io.resend_asks();
        io.peers.beat(io.now);
        io.share_wall_clock();
        for peer in io.peers.take_departed(io.now) {
            self.part_with(peer);
        }
        self.tick_stop();
    }

    /// Hands each signal to its protocol, until none is left.
    fn settle(&mut self) {
        while let Some(signal) = self.io.signals.pop_front() {
            self.stirred |= match &signal {
                Signal::Loopback(message) => !message.is_of_plain_call(),
                other => !matches!(other, Signal::Admit(_)),
            };
            let (io, leases) = (&mut self.io, &self.leases);
            match signal {
                Signal::Loopback(message) => self.receive(self.io.config.node, message),
                Signal::Claim(job) => self.keyed.claim(job, &mut self.cells, io),
                Signal::Recall(held, problem) => self.keyed.recall(held, problem, io),
                Signal::Admit(job) => self.cells.admit(job, leases, io),
                Signal::Record(id, conclusion) => self.keyed.record(id, conclusion, io),
                Signal::Fire { id, call, holder } => self.entry.fire(id, call, holder, io),
                Signal::Fired(id, reply) => {
                    // A scheduler ends with its term, and its firings are then recorded as lost.
                    let leaders = self.groups.values_mut().filter_map(|it| it.leader.as_mut());
                    let mut firings = leaders.map(|leader| &mut leader.scheduler.firings);
                    if let Some(firings) = firings.find(|firings| firings.is_calling(id)) {
                        firings.replied(id, reply, io);
                    }
                }
                Signal::Nest(id, call) => {
                    self.entry.call(id, call, io.now, &self.cells, leases, io)
                }
                Signal::Nested(id, reply) => self.host_calls.replied(id, reply, io),
                Signal::HangUp(id) => self.entry.hung_up(id, io),
                Signal::Answer(id, result) => self.host_calls.answer(id, result, io),
                Signal::Recount(tenant) => self.control.recount(tenant, io),
                Signal::Gather(id, request) => match *request {
                    ControlRequest::Logs { service, after, limit } => {
                        self.logs.request(id, service, after, limit, io);
                    }
                    ControlRequest::Activity { tenant, window } => {
                        self.activities.request(id, tenant, window, io);
                    }
                    other => unreachable!("{other:?} does not ask every node"),
                },
                Signal::LeaseLapsed(group) => self.cells.lease_lapsed(group, leases, io),
                Signal::Warm { .. } if io.stopping.has_begun() => {}
                Signal::Warm { service, hot } => self.leases.outposts.warm(service, hot, io),
                Signal::CodeUnusable(component, group) => self.repair.hurry(component, group, io),
                Signal::CodeRepaired { component, whole } => {
                    self.cells.code_repaired(component, whole, leases, io);
                    self.leases.outposts.code_fetched(component, whole, io);
                }
            }
        }
    }

    fn open(&mut self, from: NodeId, envelope: Envelope) {
        let received = self.io.peers.receive(from, envelope, self.io.now);
        self.stirred |= received.restarted;
        if received.restarted {
            self.io.note(Note::PeerRestarted, None);
            self.groups.values_mut().for_each(|group| group.forget(from));
            self.part_with(from);
        }
        if received.leaders_changed {
            self.io.resend_asks();
        }
        self.io.compare_maps(from);
        for message in received.messages {
            self.receive(from, message);
            self.settle();
        }
    }

    fn receive(&mut self, from: NodeId, message: Message) {
        let io = &mut self.io;
        let boot = io.peers.boot(from).expect("it was just heard");
        let call_id = |request| CallId { entry: from, boot, request };
        match message {
            Message::Advert(_) => unreachable!("the peer table keeps these"),
            Message::Group(id, message) => {
                let map = &io.config.map;
                let member =
                    map.replicas(id).contains(&from) || map.learners(id).any(|it| it == from);
                if let Some(group) =
                    self.groups.get_mut(&id).filter(|_| member || message.is_lead())
                {
                    group.receive(from, message, io);
                }
            }
            Message::Order(round, order) => self.obey(from, round, order),
            Message::Report(round, report) => self.hear_report(from, round, report),
            Message::Grant { group, asked, index } => self.leases.granted(group, asked, index, io),
            Message::Answer { ask, term, found } => {
                if let Some(asker) = io.asks.answer(ask, term) {
                    self.answered(asker, ask, found);
                }
            }
            Message::Dispatch { id, call, waited, accept_by } => {
                self.resolver.dispatch(call_id(id), call, waited, accept_by, &self.leases, io);
            }
            Message::Result { id, reply, valid_until } => {
                self.entry.result(from, id, reply, valid_until, io);
            }
            Message::Return { id, call } => self.entry.returned(id, call, io),
            Message::AskTimeout { id, service } => {
                let pinned =
                    self.keyed.timeout_of(call_id(id)).or(self.cells.timeout_of(call_id(id)));
                let known = pinned.or_else(|| self.resolver.timeout_of(&service, &self.leases, io));
                if let Some(timeout) = known {
                    io.send(from, Message::Timeout { id, timeout, pinned: pinned.is_some() });
                }
            }
            Message::Timeout { id, timeout, pinned } => {
                self.entry.learn_timeout(id, timeout, pinned, io)
            }
            Message::Sublease(service, number, message) => {
                let stay = Stay { node: from, boot, number };
                receive_sublease(service, stay, message, &mut self.leases, &mut self.resolver, io);
            }
            Message::Abandon { id, .. } => self.abandon(call_id(id)),
            Message::Disown { id } => self.entry.lose(id, io),
            Message::Logs(message) => self.logs.receive(from, message, io),
            Message::Activity(message) => {
                let status = self.status(self.io.now);
                self.activities.receive(from, message, status, &mut self.io);
            }
            Message::Leaving => self.say_farewell(from),
            Message::Farewell => _ = io.stopping.farewells.insert(from),
            Message::PullMap => io.serve_map(from),
            Message::Map(map) => io.gossip.learn(&map),
            Message::WallClock(unix) => io.wall_clocks.set(from, unix, io.now),
            Message::ReadAhead(soon) => self.resolver.read_ahead(soon, io),
        }
    }

    fn answered(&mut self, asker: Asker, ask: AskId, found: Found) {
        let io = &mut self.io;
        match asker {
            Asker::Control(id) => self.control.answered(id, ask, found, io),
            Asker::Bearings => self.root_answered(found),
            Asker::Account => accounts::answered(ask, found, io),
            Asker::Collector(group) => self.repair.collector.answered(group, found),
            Asker::Keyed(id) => self.keyed.answered(id, found, io),
        }
    }

    fn abandon(&mut self, id: CallId) {
        self.resolver.abandon(id);
        self.keyed.abandon(id, &mut self.io);
        self.cells.abandon(id, &mut self.io);
    }

    /// Ends the calls between this node and a peer, whose messages may never arrive.
    fn part_with(&mut self, peer: NodeId) {
        self.entry.holder_lost(peer, &mut self.io);
        let stages = [
            self.resolver.calls_from(peer),
            self.keyed.calls_from(peer),
            self.cells.calls_from(peer),
        ];
        for id in stages.into_iter().flatten().collect::<BTreeSet<_>>() {
            self.abandon(id);
            id.disown(&mut self.io);
        }
    }

    fn read(&mut self, id: ReadId, result: ReadResult) {
        let io = &mut self.io;
        match (io.reads.remove(&id).expect("each read is answered once"), result) {
            // It is read again once the handover is written.
            (Reader::Route(service), _) if self.reshape.is_ending(&service, io) => {}
            (Reader::Route(service), ReadResult::Query(found)) => {
                self.resolver.read(id, &service, found, &self.leases, io);
            }
            (Reader::Leader { group, term, requester }, result) => {
                let leader = self.groups.get_mut(&group).and_then(|group| group.leader.as_mut());
                if let Some(leader) = leader.filter(|leader| leader.term == term) {
                    let found = match result {
                        ReadResult::Query(found) => found,
                        ReadResult::Snapshot(chunk) => io.end_page(group, chunk),
                        ReadResult::Wanted(_) => unreachable!("a leader does not read that"),
                    };
                    leader.found(requester, found, io);
                }
            }
            (Reader::Snapshot { group, reader, after }, ReadResult::Snapshot(chunk)) => {
                if let (Some(group), Some(chunk)) = (self.groups.get_mut(&group), chunk) {
                    group.replica.send_chunk(reader, after, chunk, io);
                }
            }
            (Reader::Due { group, term }, ReadResult::Query(Found::Due(page))) => {
                let leader = self.groups.get_mut(&group).and_then(|group| group.leader.as_mut());
                if let Some(leader) = leader.filter(|leader| leader.term == term) {
                    leader.scheduler.read_ahead.page(group, page, io);
                }
            }
            (Reader::Repair, ReadResult::Wanted(wanted)) => self.repair.page(wanted, io),
            (_, result) => unreachable!("{result:?} is not what was read"),
        }
    }

    /// Learners promise nothing, so they have no part in whether a node is ready.
    fn replicas(&self) -> impl Iterator<Item = (&GroupId, &Group)> {
        self.groups.iter().filter(|(_, group)| !group.replica.is_learner())
    }

    fn is_ready(&self, now: Instant) -> bool {
        let serves = |id: GroupId| id.is_root() || self.leases.current(id, now).is_some();
        self.cells.all_hosts_up()
            && self.bearings.found
            && !self.cells.stands_aside
            && !self.repair.is_stuck()
            && !self.repair.census.is_unready(now)
            && self.replicas().all(|(id, group)| group.replica.is_ready() && serves(*id))
    }

    fn advert(&self) -> Advert {
        let now = self.io.now;
        let leads = |(id, group): (&GroupId, &Group)| Some((*id, group.leader.as_ref()?.term));
        let serves = |id: &GroupId| self.cells.can_run() && self.leases.current(*id, now).is_some();
        Advert {
            leads: self.groups.iter().filter_map(leads).collect(),
            serves: self.groups.keys().copied().filter(serves).collect(),
            ready: self.is_ready(now),
            map: self.io.gossip.version(),
            lingers: self.leases.lingers(),
            stopping: self.io.stopping.has_begun(),
            engine: Some(self.io.config.engine),
            lacks_code: self.repair.is_behind(&self.io),
            load: self.cells.load(),
        }
    }

    pub fn status(&self, now: Instant) -> NodeStatus {
        let replica = |(id, group): (&GroupId, &Group)| ReplicaStatus {
            group: id.0,
            leads: group.leader.is_some(),
            votes: group.replica.votes(),
            holds_route_lease: self.leases.current(*id, now).is_some(),
            term: group.replica.term(),
            applied: group.replica.applied(),
        };
        let Config { map, node, .. } = &self.io.config;
        let member = map.member(*node).or(map.removed.iter().find(|member| member.id == *node));
        NodeStatus {
            name: member.expect("a node is or was a member").name.clone(),
            ready: self.is_ready(now),
            cells: self.cells.counts(),
            queued_calls: self.cells.queued() as u64,
            wanted_components: self.repair.wanted_count,
            engine: format!("{:016x}", self.io.config.engine),
            stopping: self.io.stopping.has_begun(),
            replicas: self.replicas().map(replica).collect(),
        }
    }

    /// By its own map, so that it needs no answer from the root.
    pub fn cluster_status(&self) -> ClusterStatus {
        crate::control::cluster_status(&self.io.config.map, &self.io)
    }

    /// The size of each table of work in progress. All return to zero on a quiet node.
    pub fn gauges(&self) -> [(&'static str, usize); 12] {
        let leaders = self.groups.values().filter_map(|group| group.leader.as_ref());
        [
            ("entry_calls", self.entry.len()),
            ("resolving_calls", self.resolver.len()),
            ("keyed_calls", self.keyed.len()),
            ("admitted_calls", self.cells.len()),
            ("host_calls", self.host_calls.len()),
            ("hot_services", self.leases.outposts.len()),
            ("subleases", self.leases.sublessor.len()),
            ("control_requests", self.control.len() + self.logs.len() + self.activities.len()),
            ("asks", self.io.asks.len()),
            ("reads", self.io.reads.len()),
            ("firings", leaders.clone().map(|leader| leader.scheduler.firings.len()).sum()),
            ("leader_requests", leaders.map(|leader| leader.requests()).sum()),
        ]
    }
}
