//! A node: every protocol in one place, and the order in which they run. It decides nothing itself.

mod awaited;
mod channels;
mod groups;
mod health;
mod jobs;
mod leap;
mod leaving;
mod map_check;
mod reads;
mod receive;
mod recovery;
mod reshape;
mod signals;
mod status;
mod stop;
mod switch;
mod writes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use torpor_model::activation::HostId;
use torpor_model::domain::Host;
use torpor_model::host_call::FromGuest;
use torpor_model::{Code, Instant, Name};
use torpor_state::Incarnation;
use torpor_state::disk::Recovered;
use torpor_state::map::{GroupId, NodeId};
use torpor_state::planted::Bug;

use self::awaited::Overruling;
use self::channels::Channels;
use self::groups::{Groups, Standing};
use self::health::Yielding;
use self::map_check::MapCheck;
use self::recovery::{Recovering, SHUT_OUT};
use self::reshape::Reshape;
pub(crate) use self::stop::Stopping;
use self::writes::Writes;
use crate::call::{
    CallId, Cells, Client, Entry, HostCalls, Keyed, Resolver, withhold_overdue_results,
};
use crate::code::repair::Repair;
use crate::config::{Config, TICK};
use crate::control::{Control, ControlReply, ControlRequest};
use crate::event::{Effect, Event};
use crate::io::{Io, Signal};
use crate::jobs::Attempts;
use crate::membership::canvass::Canvass;
use crate::membership::health::Health;
use crate::names::Names;
use crate::raft::Replica;
use crate::schedule::{self, Leaps};
use crate::shard::lease::{RouteLeases, renew_claims};
use crate::telemetry::calls::{Gathering, OwnCalls};
use crate::telemetry::logs::Logs;
use crate::tenancy;
use crate::wire::LeaseMessage;

pub struct Node {
    name: Name,
    io: Io,
    next_tick: Instant,
    /// Something has happened that any group, or this node's status, may depend on. No step of a call does.
    stirred: bool,
    /// An effect that waits for a check of the clock goes on only after the whole batch of events, as a later envelope in it may show a pause.
    is_checked_further: bool,
    writes: Writes,
    health: Health,
    yielding: Yielding,
    groups: Groups,
    leases: RouteLeases,
    /// Renewals from this machine that wait for a second clock, for a lease at most.
    early_renewals: Vec<(Instant, NodeId, LeaseMessage)>,
    names: Names,
    channels: Channels,
    entry: Entry,
    resolver: Resolver,
    /// The calls that were disowned in this tick. A keyed one stays here after that, and a word that cannot
    /// be sent breaks the link again.
    disowned: BTreeSet<CallId>,
    keyed: Keyed,
    cells: Cells,
    host_calls: HostCalls,
    attempts: Attempts,
    control: Control,
    logs: Logs,
    gathering: Gathering,
    own_calls: OwnCalls,
    repair: Repair,
    reshape: Reshape,
    recovery: Recovering,
    overruling: Option<Overruling>,
    map_check: MapCheck,
}

impl Node {
    pub fn new(mut config: Config, mut recovered: Recovered, now: Instant) -> Node {
        let name = config.map.member(config.node).expect("its charter lists it").name.clone();
        let is_blank = recovered.map.is_none();
        let mut map = recovered.map.unwrap_or_else(|| config.map.clone());
        // Build 5cd6a74 could store a recovery's map that lacks this very node.
        if !map.ever_members().any(|member| member.id == config.node) {
            Arc::make_mut(&mut map).add_roster(&config.map);
        }
        config.map = map.clone();
        let mut io = Io::new(config, now);
        io.history.is_blank = is_blank;
        io.gossip.canvass =
            Canvass::new(recovered.groups.remove(&GroupId::CANVASS).unwrap_or_default().trust);
        io.leaps =
            Leaps::new(recovered.groups.remove(&GroupId::WALL_CLOCK).unwrap_or_default(), &io);
        io.effects.push(Effect::Map(map.clone()));
        let mut node = Node {
            name,
            next_tick: now,
            stirred: true,
            is_checked_further: false,
            writes: Writes::default(),
            health: Health::default(),
            yielding: Yielding::default(),
            groups: Groups::default(),
            leases: RouteLeases::new(now),
            early_renewals: Vec::new(),
            names: Names::default(),
            channels: Channels::new(&io.config),
            entry: Entry::default(),
            resolver: Resolver::default(),
            disowned: BTreeSet::new(),
            keyed: Keyed::default(),
            cells: Cells::new(&io.config.bounds),
            host_calls: HostCalls::default(),
            attempts: Attempts::default(),
            control: Control::default(),
            logs: Logs::default(),
            gathering: Gathering::default(),
            own_calls: OwnCalls::default(),
            repair: Repair::new(recovered.wanted_count, &io),
            reshape: Reshape::default(),
            recovery: Recovering::default(),
            overruling: None,
            map_check: MapCheck::new(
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
        let now = self.clock(now);
        if !self.io.planted(Bug::CachedNow) {
            self.set_time(now);
        }
        // Messages and writes are judged where they are taken.
        self.stirred |= !matches!(
            event,
            Event::Call { .. }
                | Event::HungUp { .. }
                | Event::Channel(_)
                | Event::Unread { .. }
                | Event::Control { request: ControlRequest::LookUp(_), .. }
                | Event::Envelope { .. }
                | Event::Written(_)
                | Event::Responded(..)
                | Event::Finished(..)
                | Event::Guest(..)
                | Event::Outbound { .. }
        );
        let (io, leases) = (&mut self.io, &self.leases);
        match event {
            Event::Call { id, call, arrived } => {
                let clock = &io.peers.clock;
                let arrived = clock.reading_at(arrived) - clock.leapt_since(arrived);
                let client = Client::new(id, &call, arrived, Instant::NEVER);
                match Host::custom(&call.request.authority, &io.config.domain) {
                    _ if self.recovery.is_shut_out => {
                        client.reject(Code::RouteUnavailable.because(SHUT_OUT), io)
                    }
                    _ if let Err(problem) = crate::tenancy::channels::admit_call(&call, io) => {
                        client.reject(problem, io)
                    }
                    Some(host) => self.names.call(host, client, call, io),
                    None => self.entry.call(client, call, &self.cells, leases, io),
                }
            }
            Event::Unread { calls } => self.entry.count_unread(calls, io.now),
            Event::HungUp { id } => {
                self.names.hung_up(id);
                self.entry.hung_up(id, io);
            }
            Event::Control { id, request: ControlRequest::Node } => {
                let reply = Ok(ControlReply::Node(self.status_at(now)));
                self.io.effects.push(Effect::ControlReply { id, reply });
            }
            Event::Control { id, request: ControlRequest::Recover { body, unix_ms } } => {
                self.recover(id, body, unix_ms);
            }
            Event::Control { id, request } if self.recovery.refuses(&request) => {
                let reply = Err(Code::ShardUnavailable.because(SHUT_OUT));
                io.effects.push(Effect::ControlReply { id, reply });
            }
            Event::Control { id, request: ControlRequest::TrustDisks(body) } => {
                self.start_overruling(id, body)
            }
            Event::Control { id, request: ControlRequest::LookUp(host) } => {
                self.names.look_up(id, host, io)
            }
            Event::Control { id, request: ControlRequest::Publish { service, items, expires } } => {
                self.channels.publish_for_owner(id, (service, items), expires, io)
            }
            Event::Channel(event) => self.channels.handle(event, io),
            Event::Control { id, request } => self.control.request(id, request, io),
            Event::Envelope { from, envelope } => self.open(from, envelope),
            Event::LinkBroke { peer } => self.link_broke(peer),
            Event::Outrun { peer, epoch } => _ = self.admits(peer, epoch),
            // A firewall can refuse connections in the name of a peer that a relay still reaches.
            Event::PeerGone { peer } if io.peers.has_relay(peer) => {}
            Event::PeerGone { peer } => {
                self.groups.values_mut().for_each(|group| group.replica.peer_gone(peer, io));
                let leaders = self.groups.values_mut().filter_map(|group| group.leader.as_mut());
                leaders.for_each(|leader| leader.relay.end_session(peer));
                self.entry.end_recalls(peer, io);
            }
            Event::Notices(notices) => {
                notices.iter().for_each(|notice| io.history.notices.add(notice.clone()));
                self.follow_history();
            }
            Event::WallClock(unix) => {
                io.wall_clocks.set(io.config.node, unix, Some(Duration::ZERO), now)
            }
            Event::DiskSpace(disk) => io.disk = disk,
            Event::Surveyed(surveyed) => Gathering::surveyed(surveyed, io),
            Event::LinesRead(read) => Logs::read(*read, io),
            Event::Remark(output) => self.logs.add(*output, io),
            Event::Written(written) => self.written(written),
            Event::Read { id, result } => self.read(id, result),
            Event::CodePushed { upload, to, synced } => self.control.pushed(upload, to, synced, io),
            Event::CodeFetched { component, synced } => self.repair.fetched(component, synced, io),
            Event::Code(event) => self.repair.handle(event, &self.cells, leases, io),
            Event::HostUp(host) => self.cells.host_up(host),
            Event::HostBeat(host) => self.cells.host_beat(host),
            Event::HostDown(host) => {
                self.host_calls.host_down(host, io);
                self.cells.host_down(host, leases, io);
            }
            Event::Responded(host, responded) => {
                let activation = responded.id;
                self.cells.responded(host, responded, leases, io);
                self.host_calls.extend(activation, &mut self.cells, io);
            }
            Event::Finished(host, finished) => {
                let activation = finished.id;
                if self.cells.finished(host, finished, leases, io) {
                    self.host_calls.activation_ended(activation, io);
                }
            }
            Event::FilesLack(id, name) => self.cells.files_lack(id, name, io),
            Event::Guest(host, message) if !self.cells.believes(host, &message, io) => {}
            Event::Guest(_, FromGuest::Call(id, call)) => {
                self.host_calls.call(id, call, &mut self.cells, leases, io);
            }
            Event::Guest(_, FromGuest::Abandoned(id)) => self.host_calls.abandon(id, io),
            Event::Guest(_, FromGuest::Output(output)) => {
                self.cells.screen_output(*output).into_iter().for_each(|it| self.logs.add(it, io))
            }
            Event::Outbound { id, result } => io.signal(Signal::Answer(id, result)),
            Event::Stop(stop) => self.advance_stop(stop),
            Event::OldestBody(since) => self.note_oldest_body(since),
            Event::Upgrade(event) => self.upgrade_event(event),
        }
        self.settle();
    }

    /// Runs what is due, sends what the last events gathered, and hands over all effects.
    /// Call it after each batch of events, and at [`Node::next_wakeup`].
    pub fn poll(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let now = self.clock(now);
        self.set_time(now);
        self.health.timer.poll(now);
        if now >= self.next_tick {
            // Ticks that were missed are not made up for: a frozen node has observed nothing.
            self.next_tick = (self.next_tick + TICK).max(now + TICK / 2);
            self.tick();
            self.stirred = true;
        }
        if std::mem::take(&mut self.is_checked_further) {
            self.retry_waiters(|_| true);
            self.settle();
        }
        self.groups.touch_due(now);
        let mut has_polled = false;
        self.poll_bodies();
        loop {
            let (io, leases) = (&mut self.io, &self.leases);
            self.cells.poll(leases, io);
            self.host_calls.poll(&mut self.cells, leases, io);
            schedule::poll_former(io);
            self.keyed.poll(leases, io);
            self.resolver.poll(io);
            withhold_overdue_results(io);
            self.names.poll(io);
            self.channels.poll(io);
            self.entry.poll(&self.cells, leases, io);
            self.control.poll(io);
            self.logs.poll(io);
            self.gathering.poll(io);
            if !self.stirred && !self.groups.is_any_touched() && io.signals.is_empty() {
                break;
            }
            has_polled = true;
            let closed_some = self.poll_groups();
            if self.io.signals.is_empty() && !closed_some {
                break;
            }
            self.settle();
        }
        self.stirred = false;
        if has_polled {
            self.start_writes();
        }
        match effects.is_empty() {
            true => std::mem::swap(effects, &mut self.io.effects),
            false => effects.append(&mut self.io.effects),
        }
        self.io.peers.recovery_epoch = self.io.gossip.recovery_epoch();
        self.io.peers.load = self.cells.load();
        self.io.peers.flush_by_detours(now, effects);
    }

    /// A hint for the next events. A cell host `rests` if it sleeps, and has ample room.
    pub fn note_rests(&mut self, now: Instant, rests: impl Fn(HostId) -> bool) {
        self.cells.note_rests(rests, self.clock(now));
    }

    pub fn incarnation(&self) -> Incarnation {
        self.io.config.incarnation
    }

    pub fn next_wakeup(&self) -> Instant {
        let calls = [self.entry.next_due(), self.resolver.next_due(), self.keyed.next_due()];
        let others = [
            self.cells.next_due(),
            self.host_calls.next_due(),
            self.io.former_firings.next_due(),
            self.logs.next_due(),
            self.gathering.next_due(),
            self.control.next_due(),
            self.names.next_due(),
            self.io.unchecked_results.next_due(),
            self.io.bodies.next_due(),
            self.io.peers.clock.next_due(),
            self.health.timer.next_due(),
        ];
        let soonest = self.next_tick.min(self.groups.next_due());
        self.io.on_machine(calls.into_iter().chain(others).fold(soonest, Instant::min)).0
    }

    /// Returns whether a new map has closed some, which must be polled again.
    fn poll_groups(&mut self) -> bool {
        if self.stirred {
            self.groups.touch_all();
        }
        let has_news = self.groups.poll(|id, group| {
            group.poll(&self.repair, &self.reshape.copied, &mut self.io);
            Standing {
                leads: group.leader.as_ref().map(|leader| leader.term),
                serves: self.leases.current(id, self.io.now).is_some(),
                is_ready: group.replica.is_ready(),
            }
        });
        let closed_some = self.follow_map();
        if self.stirred || has_news || self.groups.is_any_touched() {
            self.cells.stands_aside = self.should_stand_aside();
            self.poll_switch();
            if self.io.peers.announce(self.peer_status(), self.io.now) {
                self.io.resend_rpcs();
            }
        }
        closed_some
    }

    fn set_time(&mut self, now: Instant) {
        assert!(now >= self.io.now, "a node's clock never runs backwards");
        self.io.now = now;
    }

    fn tick(&mut self) {
        self.disowned.clear();
        let stalled = self.writes.tick() || self.recovery.is_shut_out;
        self.io.peers.clock.tick(self.io.now);
        self.retry_renewals();
        self.retry_waiters(|_| true);
        self.tick_map();
        self.tick_recovery();
        self.tell_short_timeouts();
        self.tick_overruling();
        self.tick_attempts();
        self.tick_health();
        self.io.watch_for_leaps();
        let is_catching_up = self.is_catching_up();
        let io = &mut self.io;
        self.entry.tick(io);
        io.bodies.tick(&mut io.peers, io.now);
        self.groups.values_mut().for_each(|group| group.tick(stalled, &mut self.leases, io));
        Replica::share_stretch(self.groups.values_mut().map(|group| &mut group.replica), io);
        self.leases.sublessor.tick(io);
        self.leases.subleases.tick(io);
        self.cells.tick(io);
        self.keyed.tick(io);
        for activation in std::mem::take(&mut self.cells.unextended) {
            self.host_calls.extend(activation, &mut self.cells, io);
        }
        if !io.planted(Bug::OutliveTick) {
            io.former_firings.unclaimed(io).into_iter().for_each(|id| self.entry.lose(id, io));
        }
        renew_claims(io);
        self.control.tick(io);
        self.names.tick(io);
        self.channels.tick(io);
        tenancy::tick(io);
        self.repair.tick(is_catching_up, io);
        let shards = self.groups.iter().filter(|(id, _)| !id.is_root());
        if self.map_check.found || io.planted(Bug::CollectUnawares) {
            self.repair
                .collector
                .tick(shards.map(|(id, group)| (*id, group.replica.applied())), io);
        }
        io.resend_rpcs();
        io.peers.heartbeat(io.now);
        io.share_wall_clock();
        for peer in io.peers.take_departed(io.now) {
            self.part_with(peer);
        }
        self.tick_links();
        self.tick_leaving();
        self.tick_stop();
        self.tick_switch();
    }
}
