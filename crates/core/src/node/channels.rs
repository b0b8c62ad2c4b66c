//! Gives the parts of [channels](crate::channels) their leaders, clocks and routes, and carries out what they decide.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use torpor_model::channel::{Closure, Item};
use torpor_model::host_call::HostCallId;
use torpor_model::host_call::HostReply;
use torpor_model::{Instant, MachineTime, Problem, ServiceId};
use torpor_state::map::NodeId;
use torpor_state::planted::Bug;
use torpor_state::{Query, Route, ShardResponse};

use super::Node;
use crate::channels::{
    Asker, Attempt, ChannelEvent, ChannelMessage, Pending, Publish, Publisher, Subscribers,
    leaderless,
};
use crate::config::{Config, LEASE};
use crate::control::ControlReply;
use crate::event::{Effect, RequestId};
use crate::io::{Io, Signal};
use crate::shard::rpc::RpcCaller;
use crate::tenancy::{channels as quotas, meter};
use crate::timed::Timed;
use crate::wire::{Op, RpcId};

/// Reads of routes that are under way for sockets. Further ones wait their turn.
const CHECKS_MAX: usize = 64;
/// For the sockets of a node that is drained or removed.
const DRAIN_WITHIN: Duration = Duration::from_secs(10);

pub(super) struct Channels {
    pub subscribers: Subscribers,
    pub publisher: Publisher,
    reads: Timed<RpcId, Purpose>,
    /// Those that guests' publishes wait for.
    guests_reads: BTreeMap<HostCallId, RpcId>,
    /// Services whose checks have failed in this tick.
    unsettled: Vec<ServiceId>,
    /// Whether the node is leaving, and then whether it refuses calls.
    leaving: Option<bool>,
}

/// Of the read of a service's route.
enum Purpose {
    Check(ServiceId),
    /// With the route that its guest was called under, unless it is an owner's.
    Publish(Asker, ServiceId, Option<Arc<Route>>, Vec<Item>, Instant),
}

impl Channels {
    pub fn new(config: &Config) -> Channels {
        Channels {
            subscribers: Subscribers::new(config.map.clone(), config.planted),
            publisher: Publisher::default(),
            reads: Timed::default(),
            guests_reads: BTreeMap::new(),
            unsettled: Vec::new(),
            leaving: None,
        }
    }

    /// Use it for all that concerns a shard.
    pub fn subscribers(&mut self, io: &Io) -> &mut Subscribers {
        self.subscribers.follow(&io.config.map, io.now);
        &mut self.subscribers
    }

    pub fn handle(&mut self, event: ChannelEvent, io: &mut Io) {
        let opened = match &event {
            ChannelEvent::Opened { socket, service, .. } => Some((*socket, service.tenant.clone())),
            _ => None,
        };
        let subscribers = self.subscribers(io);
        subscribers.handle(event);
        if let Some((socket, tenant)) = opened
            && !quotas::count_sockets(&tenant, subscribers.sockets_of(&tenant), io)
            && !io.planted(Bug::SocketsBeyondQuota)
        {
            subscribers.close(socket, Closure::OVER_QUOTA);
        }
    }

    /// A guest may outlast its service, so the `present` route must be known, or else be read.
    pub fn publish_for_guest(
        &mut self,
        id: HostCallId,
        (service, route, items): (ServiceId, Arc<Route>, Vec<Item>),
        (present, fence): (Option<Arc<Route>>, Instant),
        io: &mut Io,
    ) {
        let asker = Asker::Guest(id);
        match present {
            None => self.read(Purpose::Publish(asker, service, Some(route), items, fence), io),
            Some(it) if route.generation <= it.life.floor => {
                answer(asker, Err(torpor_state::outlived(&service)), io)
            }
            Some(_) => self.publish(asker, (service, &route), items, fence, io),
        }
    }

    pub fn refence(&mut self, id: HostCallId, later: Instant, now: Instant) {
        match self.guests_reads.get(&id).and_then(|rpc| self.reads.get_mut(*rpc)) {
            Some(Purpose::Publish(.., fence)) => *fence = later,
            _ => self.publisher.refence(id, later, now),
        }
    }

    fn publish(
        &mut self,
        asker: Asker,
        (service, route): (ServiceId, &Route),
        items: Vec<Item>,
        fence: Instant,
        io: &mut Io,
    ) {
        let (generation, ownership, floor) = (route.generation, route.ownership, route.floor());
        let admitted = quotas::admit_publish(&service.tenant, ownership, io);
        let publish = Publish { token: io.token(), service, generation, ownership, floor, items };
        if let Err(problem) =
            admitted.and_then(|()| self.publisher.add(asker, publish, fence, io.now))
        {
            answer(asker, Err(problem), io);
        }
    }

    /// An owner's publish first finds out whether the service exists, and may be called.
    pub fn publish_for_owner(
        &mut self,
        id: RequestId,
        (service, items): (ServiceId, Vec<Item>),
        expires: MachineTime,
        io: &mut Io,
    ) {
        let fence = io.peers.clock.reading_at(expires) - io.peers.clock.leapt_since(expires);
        self.read(Purpose::Publish(Asker::Control(id), service, None, items, fence), io);
    }

    fn read(&mut self, purpose: Purpose, io: &mut Io) {
        let (Purpose::Check(service) | Purpose::Publish(_, service, ..)) = &purpose;
        let (group, expires) = (io.shard_of(service), io.now + LEASE);
        let query = Op::Query(Query::Route { service: service.clone() });
        let rpc = io.ask(group, query, RpcCaller::Channels, expires);
        if let Purpose::Publish(Asker::Guest(id), ..) = purpose {
            self.guests_reads.insert(id, rpc);
        }
        self.reads.insert(rpc, expires, purpose);
    }

    pub fn answered(&mut self, rpc: RpcId, found: ShardResponse, io: &mut Io) {
        let purpose = self.reads.remove(rpc).expect("it is cancelled when it is due");
        if let Purpose::Publish(Asker::Guest(id), ..) = purpose {
            self.guests_reads.remove(&id);
        }
        match (purpose, found) {
            (Purpose::Check(service), found) => {
                if !self.subscribers(io).checked(&service, &found) {
                    self.unsettled.push(service);
                }
            }
            (
                Purpose::Publish(Asker::Guest(id), service, Some(own), items, fence),
                ShardResponse::Route(present @ Some(_)),
            ) => self.publish_for_guest(id, (service, own, items), (present, fence), io),
            (
                Purpose::Publish(asker, service, _, items, fence),
                ShardResponse::Route(Some(route)),
            ) => match route.life.refusal(&service) {
                Some(problem) => answer(asker, Err(problem), io),
                None => self.publish(asker, (service, &route), items, fence, io),
            },
            (Purpose::Publish(asker, ..), ShardResponse::Rejected(problem)) => {
                answer(asker, Err(problem), io)
            }
            (Purpose::Publish(asker, service, ..), _) => {
                answer(asker, Err(torpor_state::not_found(&service)), io)
            }
        }
    }

    pub fn poll(&mut self, io: &mut Io) {
        if self.publisher.has_work() {
            let now = io.now;
            let send = |it: &Pending| {
                let group = io.shard_of(&it.publish.service);
                let known = io.leader(group).or_else(|| io.seek_leader(group));
                let Some((leader, term)) = known else { return Attempt::Leaderless };
                let Some(fence) = fence_for(leader, (it.fenced_at, it.fence), io) else {
                    return Attempt::AwaitsClock;
                };
                io.send(
                    leader,
                    ChannelMessage::Publish { group, publish: it.publish.clone(), fence },
                );
                Attempt::SentTo((leader, term))
            };
            self.publisher.poll(send, now);
        }
        while let Some((tenant, most)) = io.accounts.channels.excess.pop() {
            if !io.planted(Bug::SocketsBeyondQuota) {
                self.subscribers(io).close_beyond(&tenant, most);
            }
        }
        if !self.subscribers.has_work() {
            return;
        }
        for group in self.subscribers(io).poll(io.now) {
            if let Some(leader) = io.seek_leader(group) {
                self.subscribers.follow_leader(group, leader, io.now);
            }
        }
        while self.reads.len() < CHECKS_MAX
            && let Some(service) = self.subscribers.take_unchecked()
        {
            self.read(Purpose::Check(service), io);
        }
        let Subscribers { outbox, effects, used, .. } = &mut self.subscribers;
        outbox.drain(..).for_each(|(to, message)| io.send_aside(to, message));
        io.effects.extend(effects.drain(..).map(Effect::Channel));
        for (payer, usage) in std::mem::take(used) {
            meter::record(&payer, usage, io);
            quotas::count_sockets(
                &payer.0.tenant,
                self.subscribers.sockets_of(&payer.0.tenant),
                io,
            );
        }
    }

    pub fn tick(&mut self, io: &mut Io) {
        let leaving = io.stopping.leaving.map(|it| it.is_closed);
        if std::mem::replace(&mut self.leaving, leaving) < leaving {
            self.subscribers.drain(DRAIN_WITHIN);
        }
        self.subscribers(io).tick(|group| io.leader(group), io.now);
        let leader_of = |it: &Publish| io.leader(io.shard_of(&it.service));
        for (asker, problem) in self.publisher.tick(leader_of, io.now) {
            answer(asker, Err(problem), io);
        }
        self.publisher.services().for_each(|service| _ = io.seek_leader(io.shard_of(service)));
        while let Some(rpc) = self.reads.first_due(io.now) {
            io.rpcs.cancel(rpc);
            self.answered(rpc, ShardResponse::Rejected(leaderless()), io);
        }
        self.unsettled.drain(..).for_each(|service| self.subscribers.recheck(&service));
    }
}

/// The fence on the leader's clock. None until two clocks vouch for it, as for a write.
fn fence_for(
    leader: NodeId,
    (fenced_at, fence): (Instant, Instant),
    io: &mut Io,
) -> Option<Instant> {
    io.peers.freshen(leader, fence - io.now, io.now).then_some(())?;
    let is_own = io.peers.shares_clock(leader);
    let unchecked = is_own.then_some(fenced_at).or(io.peers.unproven_since(leader, fence, io.now));
    unchecked.is_none_or(|since| io.peers.clock.check(since)).then_some(())?;
    Some(io.peers.translate(leader, fence, io.now))
}

fn answer(asker: Asker, result: Result<u64, Problem>, io: &mut Io) {
    match asker {
        Asker::Guest(id) => {
            io.signal(Signal::Answer(id, result.map(HostReply::Published).map_err(Into::into)))
        }
        Asker::Control(id) => {
            io.effects.push(Effect::ControlReply { id, reply: result.map(ControlReply::Published) })
        }
    }
}

impl Node {
    pub(super) fn receive_channel(&mut self, from: NodeId, message: ChannelMessage) {
        let (channels, io) = (&mut self.channels, &mut self.io);
        match message {
            ChannelMessage::Publish { group, .. } | ChannelMessage::FromEntry { group, .. } => {
                let may_lead = !self.recovery.is_shut_out && !io.config.map.is_sealed(group);
                let leader = self.groups.get_mut(&group).and_then(|it| it.leader.as_mut());
                if let Some(leader) = leader.filter(|_| may_lead) {
                    leader.receive_for_relay(from, message, io);
                }
            }
            ChannelMessage::Published { token, result }
                if token.incarnation == io.config.incarnation =>
            {
                let answered = channels.publisher.answered(token.number, result, io.now);
                let Some((asker, publish, result)) = answered else { return };
                let deliveries = *result.as_ref().unwrap_or(&0);
                quotas::charge_publish(&publish.service.tenant, publish.ownership, deliveries, io);
                answer(asker, result, io);
            }
            ChannelMessage::Published { .. } => {}
            ChannelMessage::FromRelay { session, sequence, cursor, message } => {
                channels.subscribers(io).receive((session, sequence, cursor), message, io.now)
            }
            ChannelMessage::Unknown { group, session } => {
                channels.subscribers(io).unlink(group, session)
            }
            ChannelMessage::Leads { group, term } => {
                channels.subscribers(io).follow_leader(group, (from, term), io.now)
            }
        }
    }
}
